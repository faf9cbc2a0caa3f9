# The main job at its full size

`survey --area 7000 --shots 2048 --threads 128` allocates 62.9 GB. `main` fills a model of 31.4 GB, the shots write 5.4 GB of an image as large, and `main` then reads all of the image.
It ran under `restart` on 32 virtual machines with four cores and 16 GB each, in `quick` builds. These are single runs. All four passed the program's own check, with the digest `9946a5e8eb58e836`.

| Rental | Build | Checkpoints | Lost | Seconds from launch to exit |
|---|---|---|---|---|
| 1 | an earlier one, without the last mends of [entry 441](441-one-way-to-give-memory-back.md#what-went-wrong-on-the-way) | the default, so none: the first is due at 300 s | | 287 |
| 1 | the same | five, 50 s apart | `main`'s warden is killed, and later another | 482, by the program's clock |
| 2 | `b171c23` | three, 85 s apart | | 314 |
| 2 | the same | three, 85 s apart | `main`'s machine loses power, and later another | 405 |

## The seconds

Phases are read from a log of each machine's memory and traffic, so they are good to about 5 s. The limit is for links of 200 MB/s and the 2.1 s that a shot took a machine in version 0.2's runs.

| | Limit | Rental 1, no checkpoint | Rental 2 | Rental 2, two losses |
|---|---|---|---|---|
| Filling. 19.5 GB must leave `main`'s machine | 98 | 96 | 84 | 80 |
| The first checkpoint's pause. 10 GB more must leave | 50 | | 17 | 18 |
| Shots | 134 | 149 | 171 | 182 |
| Later pauses | | | 3 | 3 |
| Work that was lost | | | | 46 and 8 |
| Finding each loss, copying and loading | | | | 12 and 15 |
| Reading the image. 6 GB must come | 30 | 42 | 39 | 41 |
| In all | 262, or 312 with a checkpoint | 287 | 314 | 405 |

So the job is within a tenth of that limit. But the limit is kind to us, since these machines sent 600 MB/s or more to several others at once. At that rate it would be about 200 s with a checkpoint.
What holds the first and the last phase is the one thread of `main`'s node, while `main` itself computes for about a fifth of the time. Shots were not run natively on these machines.

## Checkpoints

| Rental 2 | Pause, s | Until it is whole, s | Sent, GB | Size, GB |
|---|---|---|---|---|
| first | 17.3 | 22.3 | 31.9 | 31.9 |
| second | 1.4 | 2.3 | 3.6 | 35.0 |
| third | 1.4 | 3.0 | 3.0 | 37.2 |
| after the loss of `main`'s machine | 1.7 | 2.6 | 3.2 | 34.9 |
| after the second loss | 1.3 | 2.3 | 3.0 | 37.2 |

At 85 s apart, those after the first stop the job for 1.5 to 2.0% of its time, and are under way for 2.7 to 3.5%. The copies that a loss had taken were made again before any worker ran, in 2.0 and 3.3 s.

In rental 1, the first two of five checkpoints stopped the job for 61 and 57 s. Both carried all that `main`'s machine held, through one connection at a time.

## Other runs

The first two are of rental 1, and of a build just before `b171c23`.

| | |
|---|---|
| `survey --area 4000 --shots 256` on 16, `restart` | 73.8 s, and its own check. Version 0.2 ran four machines out of memory |
| `wave --planes 4096 --side 256` on 16, `restart`, a checkpoint every 10 s | 44.0 ms a step, and 56.5 after a loss: 1.28 times. One digest. Five threads on four cores would give 1.25 |
| the full `survey` on 2 machines, `restart` | one message after 92 s: "The program has allocated 31.4 GB so far, which would fill 8 such machines, and the job has 2" |
| on 2, `stop`, and on 3, `continue` | the like, after 20 and 45 s. Linux killed no process in any of the three |

The message counts only what has been allocated by then, and `survey` allocates its image after it has filled the model.

## What is left

- **A full machine must still hold its part of the second copies.** On 7 machines the checkpoint was put off, with the warning. The likely reason is that those copies did not fit on `main`'s. Holders are chosen once for each incarnation, and not by their room.
- **The workers stand still while the overflow leaves.** Those pages are closed, so they could be sent afterwards, if the node copied any that is opened meanwhile.
- **A job of under five minutes with this much memory has no checkpoint** by default, and a loss sends it back to its start.

## Wrong guesses

- **That the overflow would be held by the link.** One connection carries 200 MB/s here, but a machine carries several.
- **That the first checkpoint would have to spill `main`'s machine nearly empty.** It never needs to move the pages at all, only their copies.
