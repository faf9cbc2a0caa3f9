# Several shots to a thread, and what is left on 16 machines

**The problem.** [483](483-shots-on-real-machines.md) and [500](500-pages-that-follow-a-lock.md) missed their aims for Deepwave and `migr`. We wrote the drivers again and profiled both on real machines.
On 16 machines no single cause was left. On 4, Deepwave had one that nobody had looked for, because the aims are for a shot to a thread.

All figures are under `restart`, with `quick` builds, on machines of four cores. Each run gave the native traces exactly, and an image within 1e-5 of the native one.

| Natively, seconds: median, and range | First rental | Second rental, which has all other figures |
|---|---|---|
| Deepwave, storing every fourth step | 13.3, 11.0 to 15.7 | 19.0, 11.5 to 36.8 |
| Deepwave, storing every step | 28.4, 27.2 to 28.9 | 34.6, 30.6 to 35.9 |
| `migr` | 23.1, 18.1 to 28.4 | 27.6, 18.3 to 37.6 |

## A thread that comes back for its next shot

Snapshots are indexed `[time][shot]`, so a thread's second shot goes over the same rows again, a little further on. [The predictor](480-rows-by-the-byte.md) let a row grow only while the worker was going through the rows in order.
The next shot's faults therefore belonged to no sweep. Nor did they begin one, since each looked like the end of a long run. So the last thread of a node waited in nearly every row, and narrow rows were claimed from their neighbours.
A row that was growing also outran its own sweep: it was granted as much again as it had grown, and a fault could lie only four pages beyond it.

Now a row may be twice as wide as is known, both while it grows and when a worker comes back to a sweep of many rows.

| Deepwave | Before | After |
|---|---|---|
| Seconds on 4 machines, two runs on each of four groups | 11.0; 12.0; 14.0; 11.6; 13.2; 13.7; 12.4; 13.2 | 7.3; 7.6; 9.7; 8.0; 8.7; 8.8; 9.1; 8.7 |
| Seconds on 16 | 4.9; 4.8 | 4.9; 4.4 |
| 400 steps on 4 emulated machines 20 ms apart: round trips of each region's worst thread, summed | 456 | 169 |
| the same: faults, and MB sent | 42,000 and 142 | 27,300 and 94 |

The real machines ran a first version, which lacked the guard for arrays below. `solver`, `survey`, `wave`, simwave and seismic-rtm, at small sizes on 4 emulated machines, made as many faults as before and sent as much, within 3%.
One program pays. Threads that each write only eight rows of 256 KB now have their sweep recognised, and fetch ahead into their neighbour's rows: 100 batches send 129 MB, not 35, and take 2.9 s, not 3.2.

- **Wrong guess: that any return is another shot.** `main` sums 64 images side by side, which is a return for each page. That made 3,200 faults in place of 470. A sweep now stops growing once its returns bring under two pages each.
- **Wrong guess: that this should hold for narrow rows too.** Their shots are a third of a page, so the third was refused, and one thread waited for 180 round trips.
- **Wrong guess: that short sweeps had displaced the long one.** No worker that we traced had more than four. The rule that protected long sweeps went again.

## A visit of `migr`

These are medians in milliseconds from the token's arrival, from the nodes' logs of 159 visits on 16 machines. With those logs the job took 30.6 s.

| | New connection | Used before |
|---|---|---|
| The first block has come | 12.5 | 7.1 |
| The last block has come | 50.5 | 45.6 |
| The first thread has unlocked | 56.2 | 50.3 |
| All four have | 86.6 | 76.2 |

The 4.8 MB took 22 ms between the best machines, and 400 to the worst. So over half of a visit is the link. Ten shots of 16 visits at 45 ms take 7.2 s, and the rest of the job took 9.4, of which 2.9 are `main` making its table.
The aim of 2.2 times allows 12.5. So it cannot be met on such links while the image visits every machine in turn.

| Tried | Gain by itself | Verdict |
|---|---|---|
| Storing a section's changes straight from copy and twin, with no diff | 0.34 ms for 4.8 MB of floats, not 0.75, at best of 40 on one core | kept |
| Storing ragged diffs byte by byte, not run by run, where there is no masked store | 2.5 ms, not 3.9, likewise | kept. Processors with AVX-512 but no VBMI2 now use the masked store too |
| Passing the token round the machines in a ring, to keep connections warm | 76 of 159 visits still had a new one, since the first five places go by arrival | dropped: it changes the order of every busy lock for too little |
| All three, on 16 machines | `migr` took 25.1 and 24.3 s, against 26.3 and 24.9; `gradient --shots 512 --stack 1` 32.3, against 32.7 | within the noise |

**Pages that go with the token** would save the 7 ms before the first block. They were not built, because they are unsafe as loans are now. A node notes that a loan has been overtaken only while it is fetching the page.
An update that arrived before an unasked loan would be acknowledged and forgotten, and the loan's older bytes would then be used.

## Deepwave on 16 machines

| Seconds, of 5.1 with `--profile` | |
|---|---|
| Computing, on the median machine | 1.0 |
| Waiting for slower machines | 0.4 |
| The threads' faults, mostly in the first forward region | 1.7 |
| `main` reads 96 MiB | 0.8 |
| Frees | 0.5 |
| Launch, exit and the rest | 0.7 |

That is 3.7 to 4.3 times one machine, where the aim is 6. With no fault and no free at all it would be 6.5. A thread's first touches wait for about 65 round trips, in 18 arrays. Fetching more of fresh memory at once
[gained nothing before](483-shots-on-real-machines.md#what-went-again). The other wait is for an array in which all 64 threads write four bytes at every step: whichever node is ahead claims each page, and all the others queue at it.
Storing every step took 15.4 s in its one run. Its first forward region took 9.2 s and its second 1.5, and we did not find out why. `gradient --shots 512` took 19.3 s, and `migr` 19.1 to 22.0 on 4 machines.

## A thousand batches

`main` allocated and freed 1 GB a thousand times on 4 emulated machines, and eight threads wrote 16 MB of it each time. A node's own memory grew from 20 MB to 36 in the first 300 batches or so, and then stayed between 32 and 37.
No image held more than 6 MB. Of the 16.8 GB that were written, 0.8 were sent, nearly all as fetches, which we take for read-ahead into a neighbour's rows. When the threads wrote the whole gigabyte, fetches were 93 MB a batch, before this change as after it.
