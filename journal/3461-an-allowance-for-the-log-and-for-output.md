# An allowance for the undo log and for held output

## The problem

The undo log grew for as long as checkpoints were put off: 3 to 6 KB on every machine for each scratch file. Held output had a fixed bound of 256 MB, at which a job with a timer gave up going back however much memory was free. And a checkpoint with that much took six times as much.
Both now go by the smallest machine (`restart/allowance.rs`).

## The log

| Option, when it is full | Verdict |
|---|---|
| Make the program wait for a checkpoint | It hangs if what puts checkpoints off lasts until the program has done more |
| Move the log to a disk | Every machine would need one, and it bounds nothing |
| Have each member forget the names that no longer exist | Every member would look at every name on a file server, and a name is logged before its call makes it |
| **Bar the job, drop the log, and have each recorder keep its names to itself** | Built |

A barred interval is never undone, so only its names are needed, for the next checkpoint to sync and measure. The recorder forgets those that have come and gone whenever it has twice as many, and logs the rest when the workers stand still.
An attempt that fails begins an interval that is logged in full, so the log is dropped again after each.

Two things were nearly missed. A job that is being shown its past follows the log by position, so nothing is dropped until that is over. And a member that holds no log may not have its own records yet when it syncs, so the last of the names waits for all.

Each machine could put 128 MB of old bytes in the log, which is 8 GB on each of 64. Their sum is now a quarter of the allowance, and the rest is stashed.

With 16,000 files, machines of 96 MB peak at 32 MB. Before, they ran out of memory.

## Output

| Option | Verdict |
|---|---|
| Give it to `--copies` members only | Any member may be the next initiator, and one that took missing output for shown would lose it silently. Not built |
| Give it only to the holders of the log | Safe by the rule that only those are heirs, but in a small job that is all of them. Not built |
| **Send less at a time, and in pieces** | Built |

The program waits at 64 MB, or at the size of a member's share if that is larger, up to 256 MB. While checkpoints are put off, that bound is raised in steps for as long as every machine has room, up to an eighth of the smallest.
The output went in the manifest, which was copied, encoded and decoded whole. It now goes ahead in pieces of 4 MB, into a buffer of the right size.

| 300 MB on four machines | Before | After |
|---|---|---|
| Checkpoints can be taken | over 1,600 MB | 652 MB |
| A timer puts them off, and then goes | 551 MB, and the job could not go back | 1,352 MB, and it can |

## What is left

Every machine still gets a checkpoint's output, and keeps it until the next. Only output from `main`'s machine makes the program wait. With `--data`, what has been read stays in a dropped log, up to 400,000 records for each machine and failed attempt.
