# The shortcuts of `preload` again, on programs that others wrote

[The first table](242-what-preloads-shortcuts-earn.md) rested on our own loops and a crowded machine. Each shortcut was again switched off alone, by a variable.

## On four real machines

Four cores each, under `restart`, five alternating runs at the small sizes. The same run varied up to threefold within the rental. Seconds, and the median of the megabytes sent.

| Shortcut | Program | With | Without | MB | Verdict |
|---|---|---|---|---|---|
| The gap below a leader's frames | `solver --side 64 --steps 100` | 4.8, 7.5, 4.2, 3.6, 2.7 | 4.5, 8.9, 4.0, 3.2, 2.8 | 62, 64 | stays; see below |
| | simwave | 5.4, 6.3, 3.9, 3.8, 2.5 | 5.7, 6.1, 2.8, 4.3, 2.3 | 85, 89 | |
| | NAS CG, class W | 6.6, 15.8, 5.9, 5.8, 8.7 | 5.9, 16.7, 4.5, 4.7, 13.2 | 147, 147 | |
| The leader raises the flag for continuations ahead | NAS CG | 6.6, 15.8, 5.9, 5.8, 8.7 | 10.8, 9.4, 5.8, 4.9, 9.0 | 147, 146 | stays by its median, which this noise could explain |
| A thread is told where the atomics are | simwave | as above | 5.0, 6.5, 3.2, 3.7, 2.2 | 85, 86 | see below |
| | `migr` | 2.7, 1.5, 1.3, 1.2, 1.3 | 2.6, 1.5, 1.3, 1.3, 1.4 | 22, 29 | |
| A worker reuses its own large blocks | `migr` | as above | 2.4, 1.5, 1.2, 1.3, 1.3 | 22, 26 | stays, on no evidence: neither frees in an inner loop |
| | Deepwave | 2.8, 1.8, 1.4, 1.6, 1.3 | 2.0, 1.7, 1.6, 1.5, 1.3 | 56, 53 | |

The gap keeps the leader's frames off the page that every thread reads. Four machines showed no gain, so `3bbe5644` removed it. That was hasty, and it is back. Without it the leader's node sends to every other at each barrier, which matters on sixteen machines, and we have not timed those.

## On two posed nodes

The machine was shared, at a load of 40 to 100.

| Shortcut | Program | With | Without | Verdict |
|---|---|---|---|---|
| Batches of random numbers | Oak Ridge's tutorial for π, whose 32 threads call `random`; `--run-ahead`, one run | 1.3 s, and 11 s natively | ended after 45 s | stays |
| Gathered writes | GNU `sort --parallel=4` of 300,000 lines, `--link 2ms` | 8.1, 9.4, 5.7 s | 8.7, 7.4, 6.2 s | |
| | `fwrite`s of 1 KB to `main`'s file, `--link 2ms,200M` | 165, 162, 165 MB/s | 110, 104, 99 MB/s | stays: the aim is 120 |
| A thread is told where the atomics are | our own C++ loop that starts 100 threads | 1.3, 1.4, 1.5 s | 3.2, 3.0, 3.0 s | stays, since each thread would decode libstdc++ for 20 ms |

The first table said that a loop of `fprintf` takes 100 times as long without gathering. That was before writes were sent ahead, and now holds only where they are not.
