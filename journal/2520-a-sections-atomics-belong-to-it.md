# 2520. A section's atomics belong to it

Where a job outlives its workers, an atomic's change was saved at once, even within a section ([1800](1800-sections-that-are-cut.md)). A death before the unlock then stopped the job, though nobody had used the change. That struck
13 of 123 recorded jobs, and every program that copies a `shared_ptr` or first uses a local static under a mutex. Guesses spared some of them: blocks that the section had allocated, words that were put back, a count of ticks. With `--data`, a ledger took changes back, and
had to learn of every way in which a value can leave ([2140](2140-what-a-resume-may-take-back.md)). It kept missing one.

If B goes on from A's open section and A dies, promises 1 and 3 cannot both hold. So B must wait. But if A is waiting for B, a right program hangs. The rule takes both in order: hold, cut only once somebody has waited a second, and never take anything back.

## Who makes the cut?

| Option | |
|---|---|
| The holder, when it is interrupted | A prototype of 88 lines did that. It made ten of ten jobs right where all ten had stopped, but hung until a holder that waits for a lock could be asked. Barriers, waits and faults would each need adjourning. A thread has interrupts blocked in a system call or an RPC, and a rank that has only a `pthread_once` takes none. So a holder that reads a pipe would be deaf |
| A thread of the runtime's, for the holder | It would take pages from a thread that is using them. Only ranks with several threads can bear that |
| The waiter, from the values that every node is told | Its own death or a handler could come in between, and the holder's node must order it with the unlock anyway |
| The holder's node | **Chosen.** It has the bytes with their stamps, and publishes them as unlocked writes. The holder may be doing anything, or be stopped. All of it is in `protocol`, and the runtime lost code |

The bytes stay bound to the section's locks, so its unlock saves them again with their old stamps, which lose to whatever others have stored since. The holder learns of the cut with its next answer, and then no longer lays them over its copies.

**Only an atomic's or an initialiser's bytes cause a cut.** A wait for what a post has handed over goes on until the unlock, as before, so promise 3 holds there however long it takes.

**The node waits for the word's unlock before it publishes.** A section that is cut has each later change published at once. Without that wait, a worker on the same node could load the new value from the image before the others had been interrupted, and two readers could see two changes in opposite orders. This was found by reasoning, and the simulator has no interrupts to show it.

**The node logs the cut's end too.** If the worker asked for that, its question could cross a new cut. And a worker that dies inside the unlock is now outlived. One that ends in a section asks its node first, and saves the rest if that is cut. If a cut comes just after, the registry stops the job.

## What it costs

Sections that change one word take turns, and each cycle of waits among them lasts a second. A holder's death after that second stops the job as before. An addition whose result is unused could step aside instead; that is not built, and its case stays open.

In 105 recorded jobs with atomics in sections and some 1,300 faults, one stopped. Two of its sections had needed each other's counters, and one holder was killed a tenth of a second after the cut, while a dead machine held the other up.
A checker that takes every addition for permanent calls 13 of them wrong. In each, an addition had been discarded with its section, and its ticket was dealt again. Nobody else had seen it.

## Old data

The ledger of 0.4.0 lies in a region, so only a rank can read it. The first to ask for a region takes its open changes back, and empties it. Where 0.4.0 would have kept a lock locked, the job stops unless it has `--repair`. For all 19 stories of `resumed_cuts.c`, on folders that 0.4.0 had left,
the values were the same as that release finds. The registry has a new state for the new cuts, so that the census can refuse those without reading a region.

## An inner section on a stack

After 2,048 instructions an inner section's stores to its stack are no longer watched, and its unlock takes whole words. If one has an outer section's byte, nothing tells whose that is, so the outer section is cut. Most such bytes are what returned calls have left.
So only those count that lie above the highest stack pointer of the watched instructions. To go on watching would be exact, but at `-O0` each store of a loop would take tens of microseconds.

## A pipe in a rank's section

[Entry 1822](1822-hand-overs-between-ranks.md) left a section's writes out of such hand-overs, so that a line to a log would not keep an exit from discarding it. The reader then had stale data. Now a pipe acts as a post does. In a job that ends with any rank, an exit after such a line leaves the lock locked,
as on one machine. To hold the bytes back there too would have kept both, but pages are watched only in jobs that have no owned pages, meshes or checkpoints to reckon with.
