# A large job's checkpoints, on sixty-four machines

## The question

Entries [3281](3281-one-budget-for-each-machine.md) to [3283](3283-bounds-on-the-interval-and-on-output.md) changed how a large job's checkpoints are begun, drafted and interrupted, and none of that has run on real machines.
One machine has neither the memory nor the links for a `main` that fills 31 GB while 63 others wait. So, for the 63 GB `survey` on 64 machines with default options:

1. When is the whole model first in a checkpoint, how long are the pauses, and how much work is ever at risk?
2. What do those checkpoints cost, against 0.5.0 on the same machines?
3. What does the loss of a machine cost, during the fill and during the shots? And in a program whose threads write tens of gigabytes?
4. With `--data`, does SIGTERM during a checkpoint end the job within 25 s, and does it resume?

## The method

`survey --threads 256 --shots 2048 --area 7000 --log 1`, on 64 virtual machines of four cores and 16 GB, at least 2 ms apart, without link-time optimisation. Each figure is of one run.
Every machine sampled its processor, traffic and memory once a second, and the initiator logged each order. A loss kills a machine's processes without closing their connections.

There were three rentals. Natively the first made 15 to 16 shots a second in all, the second 22 to 25, and the third 20, so compare only within one. In the first two, the slowest machine was several times slower than the median.
Every `survey` gave the digest `9946a5e8eb58e836` of the earlier entries, and passed its own check. Every `snapshots` gave the sum of its native parts.

## The first three steps had made it worse

| First rental | In all | First whole checkpoint | Pause | Most at risk |
|---|---|---|---|---|
| 0.5.0 | 296 s | at 196 s, of 36 GB | 4.1 s | 196 s |
| `db2c9f4c`, with entries 3281 to 3283 | **383 s** | at 156 s, of 26 GB | **77 s** | over 300 s |

We had expected the whole model by 110 s. The draft no longer waited for `main`'s pages, so the cut came in the middle of the fill, with 14 GB unread. The node then spilled 11 GB during the pause, and the warden fetched each page back at 170 MB/s and sent it out again.
After that pause the next attempt was due in twenty minutes. [Rounds](3450-drafting-in-rounds.md), and [letting spills move the pages](3452-each-page-crosses-once.md), answer that. The next two sections have them (`414a2c4c`), on the second rental.

## Where the time goes

Seconds, with no failure. The three columns of machines count from the program's start.

| Phase | Limit | Took | 0.5.0 | Half had finished | 90% | The last | Until the 90% |
|---|---|---|---|---|---|---|---|
| Launch and exit | 0 | 3 | 4 | | | | |
| `main` fills the model | 52 | 75 | 57 | | | 75 | One machine works: 22% in user code, 47% in the kernel, 30% idle and 1% stolen. It sends 400 MB/s. The others are 90% idle |
| Shots | 84 | 116 | 142 | 182 | 184 | 190 | Cores are 55% in user code, 18% in the kernel, 22% idle and 5% stolen. Threads wait at barriers for 32% of their time, as natively, stack for 7%, and wait for pages for 4% |
| `main` sums the image | 21 | 31 | 27 | | | 221 | One machine works: 20% in user code, 40% in the kernel and 40% idle. It receives 93 MB/s |
| In all | **157** | **225** | 230 | | | | **1.4 times the limit** |

The fill's limit is 31 GB at 600 MB/s, the most that `main`'s machine sent for ten seconds. 0.5.0 comes nearer because it keeps a third of the model there, and its shots pay for that.
The shots' limit is the sum of the machines' native speeds, and the sum's is that of [2883](2883-where-the-time-goes-with-drafts.md). Nothing was on disk.

An acquire that reached a node took 19 µs, and the slowest 1% 3.2 ms; a page 39 µs and 17 ms. The last three teams were on machines that the job named as starved. They made 26, 10 and 14 shots, where the median made 32.

| Checkpoint | Begun | Whole | Keeps | All its pauses |
|---|---|---|---|---|
| 1 | 31 s | 47 s | 19 GB | 1.2 s |
| 2 | 71 s | 79 s | 31 GB | 1.0 s |
| 3 | 120 s | 123 s | 35 GB | 0.7 s |
| 4 | 176 s | 180 s | 38 GB | 0.9 s |

## The aims

| Aim | Measured | |
|---|---|---|
| The whole model in a checkpoint within 125 s | 79 s. In two more runs, 93 and 95 s | met |
| Pauses of at most 3 s | 1.2 s. After the losses in the shots, 1.7 s. 0.5.0 had 8.7 s | met |
| At most 60 s at risk once the threads run | 59 s. 0.5.0 had 146 s, and no second checkpoint | met |
| At most 6% slower than 0.5.0 | 2% faster. The machines were 6% slower for 0.5.0, and allowing for that it is 1% slower | met |
| A loss during the shots costs at most 80 s | 289 s in all, or 64 more: a stall of 12 s, 12 s of work, and slower phases. When the loss came just before a checkpoint, 287 s, or 62 more: a stall of 9 s and 50 s of work | met |
| A loss during the fill, of `main`'s machine | 300 s, but see below. Once that was mended, 262 s | met |
| With `--data`, an exit within 25 s of a SIGTERM that comes during a checkpoint | 13 s, in the fill. That checkpoint and a further one became whole. The resumed job ran after 4 s, and ended after 176 s | met |
| A loss in a program that rewrites tens of gigabytes | `snapshots --threads 256 --shots 6144`, 38 GB: a stall of 9 s and 29 s of work, and 173 s in all | met |

## What else the runs found

- **A `main` that had gone back no longer spread its model early.** It filled its new machine, the checkpoint was dropped for lack of room, and the next paused for 32 s, since a barred job took no draft. Both are mended. The repeat had pauses of 1.6 s at most, and kept its checkpoints.
- **One slow machine cancelled the checkpoint at SIGTERM,** on the first rental, and `snapshots` [lost all its work](bugs/disks-one_slow_machine_cancelled_the_checkpoint_at_sigterm.md). That is mended.
- **With `--data`, each cut took 1.2 to 5 s,** where it took 0.2 to 0.4 without. Every member logs something in it, and every disk synced once for each. Waiting notes now share a sync, and the same cuts took 0.2 to 0.4 s on the third rental.
- **Rounds that gain nothing.** Two of three attempts of `snapshots` had eleven cuts, and one paused for 5.9 s in all, where its first had taken 2.0. Rounds now end when they no longer shrink.
- **A starved machine was drained during a fill,** though it had no thread yet. That stalled the job for 10 s. It is in the 262 s above, and is not mended.

## With those mended

`91636560`, on the third rental.

| Job | |
|---|---|
| `survey` | 243 s, against a limit of 176. Its whole model was in a checkpoint after 99 s. Pauses were at most 0.9 s, and at most 55 s were at risk |
| `snapshots`, which loses a machine after 75 s | 165 s: a stall of 8 s, and 29 s of work. Each attempt had three or four cuts, paused for at most 1.8 s in all, and was whole after 11 s. At most 53 s were at risk |
| `snapshots --shots 3072` with `--data`, and SIGTERM while its first checkpoint is sent | It stopped after 15 s, with that checkpoint and one more. The resumed job ran after 4 s |

## What stands in the way

1. **`main`'s one machine, for 106 of 225 s.** Its node takes over a core and its kernel two, and the link is seldom full. The sum's 31 s are mostly fresh memory: that machine's node grows by 5 GB.
2. **The slowest machine, in every order.** `snapshots` sends 600 MB from each. On the first rental most had finished after 5 s, and the last after 9 to 12. The time at risk of a job that rewrites everything depends on that: 68 s on the second rental, and 53 on the third.
3. **A lost machine's team is spread over several others.** Its barriers then cross the network, and it was among the last three in both runs, with 10 and 16 shots. The tail grew from 6 s to 9 and 15. Moving a team whole would halve one machine's speed instead, and was not tried.
