# Two ways of reading that the predictor mistook

## One scan slowed every later step

**The problem.** seismic_cpml gained 1.3 times on 16 machines, and less than on 4. Its profile charged 13 to 27 ms in each step to the barrier of a region that had sent next to nothing.
`--report` said why: the nodes compared far more pages than their halos have. We counted them for each thread and step, on emulated machines of two threads under `restart`.

| Pages that one thread's publications compare in a step, full size, on 8 nodes | Step 5 | Step 13 |
|---|---|---|
| Thread 3, whose slab is inside its node's, before | 6,495 | 52,904 |
| Thread 7, before | 7,399 | 53,391 |

Between the two, `main` takes the maximum over nine arrays, once. The arrays lie at even distances, so the predictor took them for the rows of a sweep, each of thousands of pages. A sweep is remembered, since
programs go over the same rows again. So `main`'s next fault at a halo fetched the rest of its "row", and two more. Those pages had changed since it had read them, so its node subscribed to them all.
A field that is still zero sends no diffs, and so the subscription was hardly ever tested.

| Option | Pages compared in step 19, small input, 4 nodes | Faults that wait in that step | |
|---|---|---|---|
| As it was | 136,000 | 0 | |
| Close idle pages at once after each new loan, so that unused subscriptions end | 90,000 | 29 | Real halos failed their tests too, and each new loan began that again |
| **A row of over 4 MB is an array, and no part of a sweep** | 84,000 | 2 | Chosen: one line |
| That, and closing idle pages at once if no borrower subscribes | 85,000 | 2 | No gain |
| Those, and patience that grows only once for each rewrite | 79,000 | 0 | Too little for 20 lines |
| Those two, and patience that a new loan resets | 77,000 | 0 | The same |

All but the first row also have a second change. Pages that a worker had once been able to write counted towards the run before its store, which [a table of traces needs](520-sharing-by-use.md). But `main` had filled every array, so its
first store to each fetched 8,000 pages. Now only pages that were closed for being idle count. By itself that cut the first step's comparisons from 236,000 to 143,000, and left later steps as they were.

| 30 steps on 16 real machines, `restart`, `quick` build, taken in turn | Seconds |
|---|---|
| Neither change | 47.7; 35.0 |
| The bound on a row | 32.9; 26.1 |
| Both | 26.2; 24.2 |

The second change made no clear difference to simwave (11.1 and 10.6 s without it, 15.8 and 10.4 with it) or to `solver` (10.2 and 7.7, against 12.4 and 7.5). The two longer runs fell in one minute.

**Wrong guess.** We spent three of those options on the comparisons that remained, taking them for more unused subscriptions. They are real: the loop that sums the energy has other bounds than the stencil, and so reads several planes of the next node's.

## A table that all threads read at random

XSBench [spent 91% of its time in faults](640-programs-that-nobody-tuned-for.md). A fault that nothing led up to fetches 8 pages and is granted one, so that strides show. But a round trip takes as long as 400 KB do.
Now a worker that has had 256 such faults for loads, with no publication between, is brought and granted the whole block. Pages that it has had before are left out of that, so data that keeps changing is fetched as sparingly as ever.

| Its small model, 3 emulated machines of 2 threads at `--link 2ms,200M`, `restart`, one run each on a busy host | Faults | Packets | MB fetched | Seconds |
|---|---|---|---|---|
| Before | 121,045 | 90,197 | 506 | 36.5 |
| After | 6,599 | 10,035 | 505 | 9.5 |

A program that looks up only a small part of a huge table now moves up to eight times the bytes. We have not met one, and have not timed that.

## Fewer packets at a barrier: no gain

seismic-rtm's threads all write one page, so at each barrier every node sends every other an update, an answer and a signal. On 8 emulated nodes that was 3.7 packets for each pair, where one would do.
To learn the most that could be gained, we held all small updates and all answers until another message left for the same node, or for 10 ms. That halved the packets (41,077 against 87,731 in 500 steps).

On 16 real machines 1,200 steps took 10.6, 10.9, 10.6 and 11.5 s with that, and 9.5, 9.0, 11.7 and 12.7 without. So it is not the packets that a barrier waits for, as [holding the updates alone](520-sharing-by-use.md#what-was-tried-and-lost) had suggested too.
The trial would have held up every unlock that follows a barrier, and was never committed.
