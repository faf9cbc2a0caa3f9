# Reductions without a lock

## The problem

gcc merges a reduction with a locked addition, a compare-and-swap loop, or plain code between `GOMP_atomic_start` and `GOMP_atomic_end`. Each took a lock to every thread in turn, and the barrier
after it then needed a round. One reduction cost a step of `solver` more than all its five regions together.

## The options

Only the last was built.

| | Why not, or why |
|---|---|
| Send an addition whose result is unused as a delta | It covers integers only. Solvers sum floats, and seismic_cpml sums two under the lock. A thread must also see its own addition |
| Work out each update's operation and operand from the instructions | At `-O3`, two reductions become one packed store. It would be a small emulator, and never complete |
| Let each machine's threads merge in its image, one machine after another | Still a hop or two for each machine |
| **Stop the thread, and have the leader run the rest of its way to the barrier** | It needs to know only that the way is short and cannot wait. The processor does the arithmetic |

Every worker has the same code at the same addresses, so a continuation is just registers and a few hundred bytes of frames. It serves `critical` and hand-written `atomic` too. Sums are also merged in one
order now.

## Figures

Milliseconds for each pass of a loop with next to no work, on 4 nodes of 4 with `--link 20ms`, in the default mode. One run each, on 32 shared cores at a load of 80 to 95.
The lock was forced with `-fstack-protector-all`, which at that time made no tail qualify.

| | By the lock | By the leader |
|---|---|---|
| A region with no reduction | | 25.9 |
| A region that sums a `double` | 235 | 26.9 |
| A region that sums two | 231 | 27.6 |
| A barrier within a region | | 14.1 |
| A loop within a region that sums a `double` | | 29.2 |
| On 16 nodes of 4: no reduction | | 26.8 |
| On 16 nodes of 4: a region that sums a `double` | 361 | 46.3 |

A step of `solver --planes 202 --side 32` on 4 nodes of 4 waited for 22.2 and 21.0 round trips by the lock, 6.5 and 7.0 by the leader, and 6.2 and 8.3 with `--energy 0`.

## What went wrong first

**One lock is enough to spoil a page.** Calls in a tail were first known by the address in the global offset table, which is filled only at the first call. So each reduction took its lock once. That gave
`main`'s stack page a saved write, after which it is never owned again, and a region with two sums took 3.8 round trips for ever. Calls are now known by the name in their relocation.

**A flag that all machines write costs a round trip.** Members said that they had deferred in one shared word, and updates of a page with several writers and readers are acknowledged. A reduction within a region so took 49 ms.
Now the leader raises the flag a barrier ahead, where it was needed last time, and members write it only if it is not raised.

## A thread that waits for the update

A deferred update happens only when all have come to the barrier. A thread that polls for it, as one that shows progress does, would never come. We considered three cures.

- Defer only what has been seen not to be polled. A short wait can pass unseen, and the next one then hangs.
- Let the poller run the continuations. It cannot know that their owners' earlier writes have been published.
- Let the poller go to the barrier early and object. That was built: the barrier publishes everything, and all then run their own tails.

A thread objects only if it holds no lock and no turn of an ordered loop. If another member is asleep on a condition variable or a pipe, waiting for the objector, the job can still deadlock. That takes a
region with three threads in three different states, and has not been seen.

## A source is a loop

simwave adds its source with 512 atomic updates in a step, and Devito with eight. Both are loops, and so no tails. But a single source is the first iteration, and falls to the leader. The leader needs no snapshot, so its own tail
may be anything that leads to the barrier. It runs the others' first, in case it waits for them, and gives a long tail up if that takes over 50 ms.

A step of simwave at 136 by 40 by 40 cells, on 4 nodes of 2 with `--link 20ms` under `restart`, fell from 539 ms to 345. It had taken 334 with the `atomic` deleted. Each is the difference of one run of 60 steps and one of 20, at a load of about 100.

We did not let other members have long tails. The leader would fetch all that they read, and nothing tells beforehand how much that is.

The leader now ran continuations from within a handler, on another stack. For a few instructions the kernel believed the handler's stack free, and a signal there crashed one run of some 35. Signals now wait.

## What is left

Arrays, `nowait` with work after it, and nested teams still take the lock. So do sources that fall to other threads than the leader. The leader's work grows with the team: two traps and a mapping for each member.
A region's fork still writes two shared pages, the team's mailbox and the program's own frame, and its end writes none without a reduction.
