# 3081. The cliff at five seconds

## The problem

On 16 machines `migrate --stack 0` gained half of what the other stacks did, once its region lasted over 5 s ([3043](3043-sixteen-machines-again.md)).

**The first guess was wrong:** that threads which compute apply their counts every 5 s. Their delay already grew by a second for each megabyte that they had written, and was 29 s on 8 threads.
It was the threads that had finished. An arrival at the barrier publishes, so they seemed to have written nothing, and each applied its log after half a second of waiting. That interrupts all others, who give up the pages that the arrivals have made stale.
So the cliff needs imbalance, and the slowest machine pays for it. With `dynamic` a region of 16 s sent no more than a short one.

## Options

| Option | Verdict |
|---|---|
| Apply the update, and publish nothing else | Wrong. A thread that then loads the counter atomically would miss the writes before it |
| Let the others keep their stale pages until their next atomic load | Not built. It needs a new kind of interrupt, and a check after each load |
| Skip the interrupt until some thread has made an atomic load | Not built. Each thread's first load would take a turn at a lock |
| Always wait 64 s unless a word is listed as polled | Not built. A `master` that sleeps and reads a plain counter would hold each region up for a minute |
| **The log keeps the longest delay that its thread's writes have called for** | Chosen |

That alone would have made three kinds of `master` wait 64 s where they waited 5: one that reads plainly, one that sums a word for each thread, and one that reads under the `critical`.
So a thread that sleeps twice in a row, or is found spinning, now says that the job has a poller, and such a job keeps the old delays. And a log is due at once when a name of its sections is taken in earnest, which cut the third from 5.2 s to 1.3.

A second cliff follows from the count of threads. Each log that is applied stops all for about five trips, so 64 threads that write little would lose about 13% at 2 ms. That was argued, and not measured. The delay now also grows by half a second for each core.

## Counts

| | Before | After |
|---|---|---|
| Interrupts, as five threads wait 7 s for a sixth | 5 | 0 |
| MB of `migrate --frequencies 48 --ramp 1` with a static loop, on 8 nodes | 180 | 67 |
| Its faults | 2,200 | 660 |

## What is left

A log is still applied every 64 s at the latest, and each thread takes its turn for that. With thousands of threads those turns would fill the time.
A job with any thread that sleeps in a loop counts as having a poller, and so keeps the cliff.
