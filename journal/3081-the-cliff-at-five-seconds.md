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

## Times

`9522bfb4` against this and [3082](3082-rows-that-are-taken-back.md) together, in turn, on an idle virtual machine of 32 cores, with the `quick` build, 12 nodes of two threads, `--link 2ms,200M` and `restart`. The digests agreed.

| | Before, s | After, s | Faults before; after |
|---|---|---|---|
| `migrate --frequencies 480 --ramp 1` with a static loop | 9.4, 6.8, 7.8 | 6.6, 7.6, 6.8 | 17,000 to 57,000; 5,900 to 6,900 |
| `--frequencies 120` with a `critical` that may print, which only 3082 changes | 17.0, 14.0, 11.8 | 13.4, 11.1, 10.5 | 410,000 to 560,000; 44,000 to 46,000 |
| `gradient --shots 96 --batch 48` | 5.6, 5.9, 6.0 | 5.8, 5.7, 6.0 | the same |
| `solver --steps 60` | 6.8, 6.9, 6.7 | 6.8, 6.8, 7.0 | the same |

The first two medians fell by 13 and 21%, but the ranges overlap. Nothing was run on real machines.

## A poller that was none

`migrate --traces 1000 --frequencies 20000` outlasts its delay of 12 s. It took 19.0 s, and 17.7 without its counter, and made 55 interrupts where 24 were due.
One sighting in an old state had made a poller. The timer counts processor time, so a tick that settles a large log is probably followed at once by another, with the same registers.
It now takes 32 sightings. In one run each of 23 s, on a loaded machine, that cut 56 interrupts to 27.

## What is left

A log is still applied every 64 s at the latest, and each thread takes its turn for that. With thousands of threads those turns would fill the time.
A job with any thread that sleeps in a loop counts as having a poller, and so keeps the cliff.
