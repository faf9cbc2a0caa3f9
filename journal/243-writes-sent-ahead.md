# Writes that are sent ahead

## The problem

An imaging code's threads write their results through `main`'s descriptor or `FILE`. Each call was an errand, sent in pieces of 256 KB that each waited for an answer. With a round trip of 2 ms
and a link of 200 MB/s, no size of call reached a quarter of the link's rate.

## The options

1. **A window of pieces.** It helps only calls of megabytes. Each still ends with a round trip, in which the link is idle.
2. **Gather writes, as a `FILE` does.** The link is still idle at each batch's end, and gathering `write`s needs rules for offsets and `O_APPEND`.
3. **Let the thread go on.** One deputy does a caller's errands in order, so the calls stay what they were. The price is that an error comes too late to be returned.

The first and the third were built. A write goes ahead only to a regular file that has just taken three, and the thread waits for all of them before it does anything else that could be seen.
A late error stops the job. A job that outlives its workers sends nothing ahead, since a write that has returned must not die with its thread's machine.

## The runs

One thread moves 256 MB (64 before, and less in the first row) to or from a file of `main`'s in memory, on two posed nodes with `--link 2ms,200M`, under `stop`.
Three alternating runs, in MB/s. The machine's 32 cores had a load of over 110.

| Call | Before | After |
|---|---|---|
| `write`, 4 KB | 1, 1, 1 | 114, 120, 117 |
| `write`, 64 KB | 14, 15, 13 | 199, 196, 191 |
| `pwrite`, 1 MB | 34, 40, 42 | 182, 175, 165 |
| `write`, 64 MB | 35, 38, 31 | 93, 96, 90 |
| `fwrite`, 4 KB | 33, 34, 38 | 171, 175, 154 |
| `fwrite`, 16 MB | 36, 42, 37 | 160, 187, 158 |
| `pread`, 1 MB | 37, 41, 40 | 100, 98, 95 |
| `pread`, 16 MB | 37, 37, 33 | 88, 93, 83 |

The aim was 120. Two earlier runs gave 80 and 94 for the first row, and one gave 130 for the second. A `write` of 64 MB misses it: it must be made whole, so it is copied and written only after its last piece has come.
Reads are not asked for ahead, and a Fortran `WRITE` still waits for each statement.

## What went wrong

At first a deputy remembered its caller's node from its first errand. After a restart had moved the caller, the answers went to the old place, and the job hung. The independent check's `restart-chores` found that.
