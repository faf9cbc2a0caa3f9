# A halo's bytes, and a pool that lost

## The problem

A halo of 1 MB each way cost 2,900 µs, and MPI's 430. A profile had copying first, with five times the share of encrypting.
At an assumed 10 GB/s for each pass of one core, comparing, sealing, sending, receiving, opening and merging come to about 800 µs. So only several cores can match MPI, which neither compares nor encrypts.

## What stayed

- One pass compares a page and renews its twin, and the diff is encoded straight from the twin.
- The receiver blends through its mapping, where it made a system call for each page.
- A link's backlog lies in pieces, which become segments without a copy.
- With AVX2, ragged lines are packed and unpacked in place. That took those two from 1.4% and 1.3% of all samples to 0.7% and 0.85%.
- A publication for a barrier pauses after each 128 KB, so that its first block travels while the rest is compared. A worker's halo already left when that worker arrived.

These were timed only together, on the machine of [1570](1570-the-node-borrows-a-core.md), whose table parts them from loans. Two nodes of four, three runs each:

| | Before | Now, with loans | MPI |
|---|---|---|---|
| 256 KB, µs | 663, 648, 675 | 382, 401, 476 | 125, 139, 159 |
| 1 MB | 2,952, 2,908, 2,924 | 1,732, 1,697, 2,110 | 290, 437, 427 |
| 8 MB, ms | 21.3, 22.7, 21.3 | 17.7, 12.0, 11.9 | 4.0, 4.4, 3.8 |
| 1 MB on nodes of twelve, µs | 4,094, 4,374, 4,106 | 1,438, 1,933, 1,744 | 419, 407, 582 |
| Scatter, GB/s | 0.83, 1.01, 1.02 | 1.26, 1.16, 1.24 | in an earlier set: 3.06, 2.54, 2.66 |

## The pool

`ad2a4c3f` has threads on waiting workers' cores seal, send, receive and open large packets. `b9b07303` removes it. Within one build:

| | With helpers | Without |
|---|---|---|
| 256 KB, µs | 625, 497, 513 | 483, 538, 557 |
| 1 MB | 2,058, 2,096, 2,822 | 1,861, 2,147, 1,619 |
| 8 MB, ms | 28.2, 22.1, 19.9 | 13.5, 9.5, 9.3 |
| Scatter, GB/s | 1.63, 1.13, 1.44 | 1.14, 1.06, 1.13 |

Helpers mostly spun. The event loop still compared, packed, copied and merged, and took half the jobs itself. Why large halos became twice as slow was not found. Our guess is that the loop moved onto the core of a helper that was in a job.

## What is left

Copying is still the event loop's largest cost. A block is copied into its message, its link's backlog and its packet, and out of its packet again. Payloads that are shared by count would end that.
Only then would a pool pay, and it should give each helper a block's whole way, from comparing to sending, on a connection of its own. In bulk, making huge pages took 15 to 46% of all samples.
