# The check of 0.5

A model that wrote none of the code checked the five promises on `1fb18529`, built with the profile `quick`, on one crowded machine of 32 cores. No write was lost and no answer was wrong.
One change of the product came later, `991078e0`, and a part of the check was repeated on that code.

## Recorded jobs

The load and the checker are those of [entry 2690](2690-an-independent-check.md), on 3 to 9 machines, each with its own network and its own offset of the monotonic clock.
55 jobs ran three new clients instead, which check each read on the spot and record their steps or counts:

- posted updates, beside pages with several writers;
- a field that `main` clears, narrow rows, reductions beside a sleeper, and new pages with two mutexes;
- readings of the clock that are handed on by files and by memory.

| Mode | Jobs | Faults | Sections | Dead workers | Unlocks in doubt | Restarts | Stopped | Wrong |
|---|---|---|---|---|---|---|---|---|
| `continue` | 176 | 1,805 | 604,653 | 509 | 79 | | 6 | 0 |
| Ranks with `--data` | 42 | 699 | 110,393 | 707 | 113 | | 2 | 0 |
| `restart` | 40 | 240 | 66,107 | | | 121 | 0 | 0 |
| `restart` with `--data` | 19 | 236 | 132,401 | | | 129 | 0 | 0 |
| None named | 40 | 324 | 50,645 | | | 146 | 0 | 0 |
| `stop` and `--run-ahead`, with short faults | 21 | 311 | 87,699 | | | | 0 | 0 |
| All those modes, on `991078e0` | 80 | 886 | 375,920 | 364 | 48 | 113 | 2 | 0 |

Of the first 3,615 faults, 656 were kills, 642 pauses, 320 outages of the network, 104 lost racks, 122 losses of all machines with `--resume`, 49 drains, 21 additions and 189 rejoins. The rest were cuts and lossy links.
Each of the ten jobs that stopped had lost all its ranks. The checkers judged 24 trials as they should, most of them planted errors.

**Atomics in sections.** 217 jobs on `1fb18529` outlived their workers and made 27,560 additions in sections, of which 43 were discarded and 11 sections' were in doubt. None stopped for a cut section.
The checker that takes every addition for permanent calls 13 of those jobs wrong, each of which had such an addition. So that one does not pass unchanged. The one of entry 2690, which ties an addition to its section's fate, was written anew and passes all.

## 256 nodes and 20,000 locks

`peak.c` ran as 512 ranks under `continue`, on 256 emulated machines that shared 12 cores, with a timeout of 10 s and barriers every 3 s. `digest.py` judged every section.
Each job had two machines killed, one of them a voter, two workers killed, a cut and a pause of 15 s, and a pause and an outage of 2 s.

| Code | Sections | Dead workers | Died holding | In doubt | Violations |
|---|---|---|---|---|---|
| `1fb18529` | 728,812 | 10 | 3 | 4 | 0 |
| `991078e0` | 467,049 | 10 | 3 | 5 | 0 |

## The older clients

37 checks of `tests/independent` ran on both. They add fatal faults under `stop`, empty, old and damaged disks, faults at witnesses, and second faults while a job goes back. Two of its tests proved wrong, and were replaced.

| Failure | Cause | Now |
|---|---|---|
| "A ticket was drawn twice", once on `1fb18529` | Its first holder was cut off before the unlock, so the section was rightly discarded. `chores.py` took every addition for permanent, in `make test` too | A ticket shares its section's fate. 120 of 120 repeats pass, nine of them with a discarded ticket |
| `--resume` was refused after one machine's disk was emptied | The test's disks lay on the file system of the job's files, so their tally went with one | The disks lie on another |

On `991078e0` all 37 pass.

## What reading the changes found

Closing a rank's regions during `dlopen` made right ranks crash or hang, if a handler or another thread used one meanwhile. That was [mended](3072-what-else-runs-during-a-load.md), and 168 such jobs were then right.
Nothing was found in the clock's rule, the delay of posted updates, the ending of jobs, cleared fields or the lock path.

On an earlier build, one job under `restart` stopped because a paused machine was in the middle of a write to a file that had another writer. That refusal is documented. It was not traced whether that writer was the paused worker itself.

## Not checked

The release profile; real machines; 256 nodes under `restart` or with `--data`; clocks that drift; Rust, C++, Fortran and Python programs; LLVM's and Intel's OpenMP; MKL and MPI; file servers, children and other programs' writes;
Slurm, `attach`, SIGTERM as a drain, and stragglers; posted updates that wait for over 5 s; the tools, installation and security (P153 to P189); and every promise of speed (P9 to P12, and P8 beyond its size).
