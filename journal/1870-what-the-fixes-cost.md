# What the fixes cost, and how they were checked

## Time

`c75f1bf8` and `f3f0a4da` ran in turn, three times each, on an idle AMD EPYC machine of 32 cores. Both were built with the `quick` profile, so only their ratio means much.
Every job had `--nodes 4 --link 2ms,200M`, and the programs had 16 threads, four to a node. Each program gave one digest in all its runs.

| Job | `c75f1bf8` | `f3f0a4da` |
|---|---|---|
| `survey --threads 16 --shots 4 --steps 300` with `restart`, in seconds | 4.14; 4.24; 4.09 | 4.08; 3.89; 4.03 |
| the same with `continue` | 28.98; 28.19; 27.92 | 29.74; 29.68; 29.17 |
| `gradient --shots 32 --batch 16 --samples 300` with `restart` | 1.94; 1.95; 1.95 | 1.98; 1.99; 2.04 |
| `bench records --consistency auto`, in sections a second | 13,803; 13,760; 13,879 | 13,705; 13,689; 13,486 |
| the same with `release` | 3,362; 3,364; 3,380 | 3,346; 3,341; 3,289 |

So ranks with many small sections are four times slower by their new default, and nothing else here has moved by more than about 5%. None of these jobs writes files, so the dearer logging of writes is not in these figures.

## Checks of clients' records

| Commit | Jobs | Faults | Verdict |
|---|---|---|---|
| `a7bf2f5d` | 306 | about 5,000 | no lost write, stale read or hang |
| `27028746` | 276 | about 3,200 | the same, but 25 jobs stopped for a section that an atomic or an initialiser had cut |

Neither is the last commit. They did not check counters that wrap, disks that lose unsynced writes, or the promises on traffic and scale.
