# 2660. A mapping skips work only on proof

A writable mapping is a copy, and to catch up with its file is a pass over all of that. Two budgets kept programs from crawling: one for passes after locks, and one for write-backs to a running child.
Each gave wrong answers once it was spent, and a change that was told by a new file was not looked for at all.

## Giving

Tripwires had already made a write-back cheap, but calls to a child still used the older pass over everything, and so needed their budget. They now take the same way as every sign. The budget, the spared write-backs and the stop that guarded those are gone.

A wait is no sign, so nothing needs a write-back there. It only makes a kill lose less. A full one would have a thread that sleeps in a loop fetch every other's stores at each step, so each writes only the blocks that it has stored to.

## Taking

The losing options were argued, and not built.

| Option | Verdict |
|---|---|
| Always pass | Lost. The test that streams beside 64 MB has about 1,000 reads, which would read 64 GB |
| Sync, then trust the time alone | Lost. The job's own write-back moves the time. To take that change for its own hides a child's `write` that falls within it, and not to is a pass for each sign. `write` also moves the time before it copies |
| A lease, as proof that nobody else has the file | Lost. It counts the job's other threads, and not a child's inherited descriptor, and its break is a signal |
| Count dirty pages with `cachestat` | Lost. The kernel cleans them when it likes |
| The time, `inotify` for calls, and a search of `/proc` where the time cannot tell | Chosen |

The job's own write-back goes through a mapping, of which `inotify` says nothing. So it hides no other program's call. One process watches for all, since a user has only 128 instances.

A program with a result of 32 MB reads, stores and gives a sign, 100 times in each thread (`mapped_costs.c`). This is how many times that size its processes read, on three emulated machines.

| It also | 0.4.0 | Now |
|---|---|---|
| opens an input each time | 0 | 0 |
| and writes a header by `pwrite` | 0 | 0 |
| sleeps in place of the sign | 0 | 0 |
| reads from `popen` | 156 | 2 |
| has four threads | 1 | 1 |

**The cost** is a sync, a tick of 10 ms and a search for each large mapping, and a round trip to the watcher for each look at a name by another thread. The first three rows took 0.2 s, against 0.12 to 0.16 s, in single runs on a loaded machine.
**Left** is a store that moves no time, by a process that the search cannot find.

## A private mapping

POSIX leaves open whether one shows later changes to its file, so that is a documented outcome and no limit. `MADV_DONTNEED` does need the first bytes. A kept descriptor would have to outlast its thread and each checkpoint.
A checksum for each page costs a thousandth of the memory, and settles pages that are unchanged or began as zeroes. Any other stops the job.
