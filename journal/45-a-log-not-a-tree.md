# A checksummed log, not a storage library

With `--data` every release waits for a sync on two machines, so what one commit costs decides what the option costs.
A library would have brought recovery and compaction with it, so `redb` was tried first, in two ways: with one key for
each lock, which needs no compaction of ours, and with ascending keys, as a log. The trial is commit 3e70a1c.

Releases of 350 bytes to 20,000 locks, on ext4 in a virtual machine that was busy with other work. The median time of
a commit in microseconds, in each of three one-second runs, and the bytes written for each release:

| Releases in a commit | 1 | 32 | 512 | bytes, at 32 |
|---|---|---|---|---|
| log | 2,008, 230, 209 | 252, 220, 267 | 513, 483, 436 | 350 |
| log, written over zeroes | 130, 138, 140 | 135, 298, 139 | 565, 500, 490 | 700 |
| `redb` as a log | 282, 372, 315 | 537, 683, 495 | 2,577, 1,548, 1,799 | 1,270 |
| `redb` by lock | 257, 368, 324 | 997, 2,246, 1,057 | 9,718, 9,030, 6,800 | 7,180 |

By lock it is 7 to 18 times slower at the sizes that a busy node commits, and writes 20 times as much. As a log it is 4
times slower, and would need our compaction after all. There was a second reason: a store that falls back to its last
good commit cannot say whether the bad one was torn or has rotted, and with one copy left that is the difference
between a right answer and a wrong one. In the log, a header after the bad frame settles it.

Writing a megabyte of zeroes ahead nearly halves a small sync, since the file's size does not change. Large batches
are not padded.

**Compaction** cost almost nothing to build, because locks and pages already merge in any order, for filling a new
copy. A checkpoint is the same pieces, written between the changes. Two things were wrong at first. A head larger than
the slack began checkpoint after checkpoint, which showed as a simulator twenty times too slow. And a job that ended
during a checkpoint began another when resumed, so short jobs would have piled them up; now it goes on with the last.

| Measured | |
|---|---|
| `bench hot --data`, ten minutes, 2.7 million sections that changed 860 MB | no folder above 26.3 MB, sampled about four times a second |
| 300 single bytes changed in one of three folders, then `--resume` | 300 right answers; 269 reported as damage, and 31 lay past the last frame |
| resuming 8 GB on 4 nodes (`benchmarks/resume.c`) | 10.8, 8.9 and 9.3 s; 25.6 s with one folder gone |

The 8 GB lay in `tmpfs`, for want of disk space, so that is the cost of replaying and not of reading; the machine's 32
cores had a load of about 200. 1 GB on ext4, still in the page cache, took 1.3 s, and 2.2 s with a folder gone.

Not solved: data that only grows is checkpointed like data that is overwritten, so it is written about three times.
