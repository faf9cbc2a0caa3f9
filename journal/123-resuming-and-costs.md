# Resuming from disk, and what checkpoints cost

**The problem.** After every machine has stopped, the folders may disagree: some have a commit that others lack, and one
may be from a machine that was dropped long before.

## Resuming is a restart

No new protocol was needed. The wardens read their folders, form a first incarnation, and at once vote it dead, each with what it
has read. The usual choice of a successor does the rest: it finds the checkpoint, deals its shares to whatever machines there now
are, and makes good a copy that was damaged.

One thing differs. The latest checkpoint is not always the right one: a dropped machine may have had a commit that the others then went
back behind, undoing its files. So a folder also names the last incarnation that its machine was in, which counts first.

Each share is written whole. A log of differences would write less, but needs compacting, and was not built.

Eight posed machines were all killed five times in one job, twice with two checkpoints on their disks, and it ended with its native output and files.

## Costs

Four posed machines and four threads, on 32 cores at a load of 125 to 155, so whole runs say little: two pairs each took 38 and 31 s
with `--run-ahead`, and 42 and 21 s with `restart` (`wave`); and 32 and 18 s against 39 and 17 s (`survey`).

| | Checkpoint | Sent each time | Pause: the first; later ones |
|---|---|---|---|
| `wave`, 256 planes of 128 squared | 57 MB | 38 MB | 102 and 121 ms; 29 to 85 ms |
| `survey`, an area of 256 | 57 to 84 MB | 16 to 36 MB | 101 and 359 ms; 37 to 105 ms |
| `wave`, 1,024 planes of 512 squared | 3.3 GB | 2.2 GB | 1.06 s; 350 to 459 ms |

The first is slower, since it copies everything and hashes the program's libraries. [Entry 127](127-restart-on-real-machines.md) has real machines, and 64 GB.
