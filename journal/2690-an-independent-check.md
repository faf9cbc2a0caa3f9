# Checking cuts, races, the tally and the watcher from outside

A model that wrote none of the code checked `ec30c456` against the five promises, on a machine with twice as many runnable processes as cores.

## Recorded jobs

A race-free random load records each acquire, release, read, write and atomic, and a checker replays that against plain memory. 128 jobs had 1,473 faults, 684 dead workers, 61 restarts and 498,584 sections.

| Jobs | Number | Stopped | Blamed for a race | Wrong if every addition is permanent | Wrong if one shares its section's fate |
|---|---|---|---|---|---|
| `continue` or `--data`, with atomics in sections | 92 | 1, all of whose ranks had died | 0 | 8 | 0 |
| `restart`, `--run-ahead` or `stop` | 36 | 0 | 0 | 0 | |

No job stopped for a cut section. Only 19 additions were discarded and 6 sections with additions were in doubt, so this load says little about cuts.

**The old check of counters was wrong.** Promise 3 discards a dead holder's writes, and an atomic's change is one. That check refused a ticket that is dealt again, and accepted a dead section's addition that stays.
It was replaced, and both replacements were tried on ten made records. One that only leaves out dead sections' additions passed three wrong ones: two sections in doubt whose addition and write had different fates, and a stale ticket in a dead section.
The one that was used ties those together, and judged all ten rightly.

## Guesses

| Tried | Runs | Found |
|---|---|---|
| A block that a cut has handed over is rewritten, freed, moved or unmapped before its holder unlocks | 27 | nothing |
| 28 ways to order stores or reuse memory without a race, in three settings | 84 | A file's lock that is given up by `close` publishes nothing, and is then taken for a race |
| 31 uses of files by a job that is alone, with HDF5, netCDF, NumPy, SQLite, Fortran and threads, each with a kill, compared with a native run | 62 | Threads that rewrite one progress file stop the job |
| 35 uses of children under `--rerun-children`, in the same way | 70 | A child's half-written file passes for a whole one. A child's output to a file that the program has opened stops the job |

Each find has a case. The two wrong answers are in 0.4.0 too, and the two stops are new. Other programs' writes, file servers and `--resume` of a threads program were not tried.

## Again, after the last fixes

| Build | Jobs that outlive their workers | Wrong if every addition is permanent | Wrong if one shares its section's fate | Stopped | Other jobs, all right |
|---|---|---|---|---|---|
| `8cb72bc1` | 90 | 7 | 0 | 1 | 33 |
| `53025320` | 42 | 4 | 0 | 0 | 12 |

None was blamed for a race. The stop was right: another worker had waited 1.03 s for a counter, which cut the holder's section, and the holder's machine was killed before the unlock. Why the holder had stalled for 2 s was not traced.

The stricter check of counters finds, in each worker's record, the additions whose section never began an unlock, and those whose unlock never returned. The first must be absent. The second must be absent or present together with that section's plain writes.
No other worker may have seen a discarded addition, and its own result must still be right for its moment.
