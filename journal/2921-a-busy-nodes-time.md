# Where a busy node's time goes

## The problem

[A busy node's cores](2732-a-busy-nodes-cores.md) had never been timed with their rule, nor run with a threads program or a fault. The aim for `bench records --nodes 8 --workers 64 --skew 0.5 --on-failure continue` on 32 cores is 180,000 a second.
It made 117,000 to 122,000, beside 84,000 and 87,000 for Redis with a replica.

| At 112,000 a second, under `perf` | µs a section | Of which |
|---|---|---|
| event loop | 71 | its own code 44, receiving 9, sending 5, idle or polling 13 |
| send thread | 52 | sending 15. It was off duty for a quarter of the time |
| workers | 143 | yielding 70, changing their cores 18, the section's three faults and code 37 |

The loop's own code has no peak: the engine is 25 µs, and encoding, links, sealing and rings 20. Its largest function, a merge, is 2%.

## What was tried

Thousands a second, in three runs of 1.2 s on one virtual machine of 32 EPYC cores, with thin link-time optimisation. Each row differs from the first in one thing.

| | | |
|---|---|---|
| the second thread also receives, and the loop answers after each datagram | 132, 136, 140 | |
| the loop takes all its input before it answers | 143, 149, 144 | kept |
| the loop receives for itself | 146, 153, 141 | kept |
| a worker always enters its corner | 132, 132, 139 | |
| no core is reserved | 105, 99, 109 | |

- **The send thread has a core of its own,** and stays on duty for a millisecond. It had been woken on the loop's core, found nothing for 200 µs, and slept. It is now on duty all the time, and the slowest 1% of acquires fell from 630 to 500 µs.
- **A worker enters its corner only if it finds itself outside.** The scheduler hardly ever moves it to a core where a node spins, so `sched_setaffinity` went from 11% of its time to nothing. That gains only 2%, since workers are not the limit.
- **Cores stay reserved until seven workers in ten run,** since more of them do as the rate rises. **The loop polls for its rarer inputs every 50 µs,** where that took 5% of its time.
- **Receiving in the second thread gained nothing,** though it took every system call out of the loop. The datagram then crosses between two cores, and waits behind the sends. The commit "Have a busy node's second thread receive as well as send" has it, and the next removes it.
- **Answering after each datagram lost 6%.** A turn costs more than the wait that it spares.

## All together

With [four hops](2920-four-hops.md), against `1db6b96b`, in turn on another such machine, in runs of 1.5 s.

| | Thousands a second | Slowest 1% of unlocks, µs |
|---|---|---|
| Redis with a replica, 12 shards | 87, 90, 91 | |
| `1db6b96b` | 119, 133, 131 | 783, 635, 599 |
| now | 129, 141, 144 | 515, 485, 469 |
| with a witness only where the home is one | 142, 136, 149 | 551, 519, 523 |
| with a send thread that spins, and does not yield; not kept | 138, 141, 160 | 481, 543, 445 |
| with workers that pause between yields; not kept | 131, 140, 160 | 531, 477, 429 |

That is 8% more, which is no more than the range of the older build, and 1.6 times Redis. **The aim is missed.** The last three rows are within the drift.
A section takes about 150 µs of work in all, so 32 cores that never waited would make 210,000. The loop's own 44 µs would have to be 35, and no one part of those is over 3.

## The test

`faults/busy.rs` runs a threads program with a hidden `--busy-nodes`, which switches all of this on and off every few spans, through a pause and a death. It found no bug.
Its first run did stop every thread, for touching shared memory from within the runtime, and that was wrongly blamed on rustix's `sched_getcpu`. With that call put back it passes. That build had a switch for the trials above, which read the environment as a worker entered its corner.
