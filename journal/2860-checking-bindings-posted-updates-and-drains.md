# Checking bindings, posted updates and drains from outside

A model that wrote none of the code checked the five promises, first on builds that had each mechanism as it came, and last on `b6c686c1`. All jobs had the default consistency.

## Recorded jobs

The load and the checker are those of entry 2690. That load seldom leaves a record under one lock for long enough to be bound. So two jobs in three ran a new one: packed or spread records, which are now and then
lent through another mutex, a semaphore or an atomic, nested, read into, freed, scanned or given another lock. Some ranks had two threads.
Faults were kills, pauses, cuts, lossy links, outages, lost racks, blackouts with `--data`, rejoins, drains and additions, on 3 to 9 machines, in every mode.

| Build | Jobs | Faults | Sections | Dead workers | Unlocks in doubt | Restarts | Breaches, at least | Wrong, or blamed for a race |
|---|---|---|---|---|---|---|---|---|
| Earlier ones | 309 | 3,671 | 3,891,038 | 873 | 185 | 469 | 14,223 | 0 |
| `014df4cd` | 116 | 1,354 | 1,267,454 | 435 | 72 | 185 | 8,863 | 0 |
| `b6c686c1` | 46 | 615 | 984,994 | 214 | 48 | 89 | 7,972 | 0 |

Thirteen jobs stopped, each rightly: eight had lost all their ranks, four a rack in a mode that does not survive that, and one half of its machines. That one took 90 s to say so. A fix for that was not tried here.
Five more jobs were begun by 0.4.0, blacked out, and resumed by `014df4cd`. All were right.

## Programs that check themselves

| Tried | Runs, with those on the last two builds | Found |
|---|---|---|
| `gradient`, `solver`, `survey`, `wave`, `migrate` and both `rtm`s against native digests, with 238 kills and pauses | 127, 56 | No wrong digest. See below |
| Files and output of 6 to 21 machines against a native run, with 198 losses of nodes, machines and racks, drains and additions | 52, 21 | nothing |
| Generated reductions, atomics and `critical`s in C and Fortran, under 11 sets of options | 298, 43 | nothing |
| Posted and plain uses of a word in an order that matters, with kills | 119, 24 | nothing |
| Bound records that are then written to a file, mapped, freed, moved or passed to a child | 135, 24 | nothing |
| 25 kinds of instruction on windows, beside a private copy | 64, 24 | nothing |
| Random race-free programs of threads and OpenMP | 100, 24 | nothing |
| Twelve ways to learn of a write while a window is open | 12, 0 | nothing |
| Going back to the start, with 19 habits | 19, 0 | nothing |
| Posted updates beside exits, handlers, tasks, stacks and mappings | 48, 0 | two wrong answers |

- A handler that interrupted an additive section missed its own atomic addition. That is mended.
- A posted addition raised no floating-point flag. That is mended for `fetestexcept` and `ieee_get_flag`. A program that reads MXCSR itself is still wrong, and has a case.

`survey` with `--data` and a checkpoint every 200 ms did not end within 150 s in one crowded run, nor within 30 s in any of eight at once. It was slow, not stuck: the first had made 192,000 of its 245,760 sections, and two of the others 91,000. By itself the same seed was right in 19 s.

## Not checked

More than 21 machines, and real ones; `entry` and `auto` under faults; Rust and C++ programs; file servers, children and other programs' writes; Slurm, and SIGTERM as a drain; stragglers;
a node's thread for sends, which no run was seen to use; and every promise of speed (P8 to P12). Devito ran once, rightly, with six faults.
