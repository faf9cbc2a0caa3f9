# What the shortcuts of `preload` earn

Each was switched off alone, in a build of `3a7b490` that read a variable. The runs alternated, on two posed nodes of two workers under `restart`, unless the row says otherwise.
The machine was shared, with a load of 60 to 90 on 32 cores, so the counts say more than the times. Times are medians, with their ranges.

| Shortcut | Program | Pairs | With | Without | Verdict |
|---|---|---|---|---|---|
| Solitude | the Devito example, `48 80` | 2 | 8.4 s in a run by itself; over 131,000 calls are spared | both were ended after 100 s | stays |
| Runs of atomics | simwave, small | 2 | 7.8 s (6.2 to 9.4), 182 sections, 72 MB | 68 s (47 to 88), 46,081 sections, 120 MB | stays |
| The gap below a leader's frames | `solver --side 32 --steps 20`, 4 nodes, `--run-ahead --link 2ms` | 5 | 5.3 s (5.1 to 5.7), 10.9 MB | 6.1 s (4.2 to 6.5), 12.8 MB | stays, narrowly. It is 20 lines, and should be timed again on a quiet machine |
| Batches of `rand` | four threads draw 3,000 each, `--link 2ms` | 5 | 0.46 s (0.39 to 0.48), 565 sections | 1.6 s (0.54 to 1.9), 12,001 sections | stays |
| Gathered writes | four threads print 3,000 lines each to `main`'s `FILE`, `--link 2ms` | 3 | 0.33 s (0.29 to 0.46) | 38 s (34 to 43) | stays |
| Trampolines | Deepwave, `migr`, simwave, seismic_cpml, seismic-rtm and Devito | | | none of them has one atomic instruction on private memory | removed |

Batches and gathered writes are kept on weaker evidence than the rule asks for. None of the six public programs draws a number in a thread, or prints to another thread's file, so the two loops were written for this table.
Both habits are common, and the cost without has no bound.

The heap's cheap reuse of large blocks, and the promise to stay at a barrier, were not timed, since their neighbours were being replaced.

## What was found on the way

The backtrace that libgfortran prints at an error took over four minutes in a thread. It uses atomic instructions on memory that it has mapped, and each had become a
message to every node. That library's state is each process's own, so its atomics are now left alone.
