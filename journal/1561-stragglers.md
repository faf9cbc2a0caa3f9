# Stragglers

## The problem

One starved machine made a job with barriers 17 times slower, and was never dropped, since its beats came in time.

## What to measure

| Signal | Verdict |
|---|---|
| Who comes last to barriers | The thread with the most work does too. Not built |
| A timed loop in each warden | It sees slow processors, but a thread that sleeps mostly is favoured by the scheduler, and it says nothing of whether the others wait. Not built |
| **Time on a core and time waiting for one, from `schedstat`** | More work shows in the first and starvation in the second. It costs one file for each thread, every 5 s |

A fixed factor of 2.5 over the median is not enough on one loaded computer. At a load of 75, four posed machines' threads each ran for 0.72 s of 20, and waited 15.5, 11.8, 19.0 and 13.4 s. Only the third was starved on purpose.
So the factor is multiplied by the median's own slowdown, and nobody is named there. For that reason the test of real processes supplies the statistics itself, and `benchmarks/elastic.py starve` does the real starving.

## What to move

A starved machine is also home to locks and pages, and a stage of each barrier. So it is left out whole, by a [regrouping](1560-machines-that-come-and-go.md). Some core of the others may then run two threads,
which halves the speed of a program with barriers. That is why less than 2.5 times does not count. It also means that a job with a thread on every core gets back to 80% only if a machine is added.

## What moving could gain on machines of unequal speed

This is arithmetic, not measurement. Take 16 machines of 4 cores, a thread on each core with equal work, and some machines at half speed. Every step then takes 2.

| Slow machines | Ideal step | With whole threads moved | With four threads to a core, dealt by speed |
|---|---|---|---|
| 1 | 1.03 | 1.25 if the kernel spreads five threads over four cores, and else 2 | 1.06 to 1.25 |
| 4 | 1.14 | the same | 1.19 to 1.25 |
| 8 | 1.33 | 1.5, and else 2 | 1.38 to 1.5 |

The kernel does spread them when steps last far longer than its time slices, as the shots of `gradient` do. There moving could gain 1.3 to 1.6 times. `survey`'s teams meet at each time step, and one that is split would lose its seat, so it needs shots dealt as teams come free.
Slow processors do not show in `schedstat` at all: they look like more work. Telling the two apart takes a timed loop, or swapping two threads and seeing whether the slowness follows.
