# A second reading of the changed tests, the native outcomes and the limits

A model that wrote none of the code read each test and each case's script that has lost a line since `d0c2060c`. It ran only what it changed or added.

## Tests

A deleted test covered deleted code, or a program that no longer compiles. A case that now accepts a stop names that stop's reason, and looks at the files or the answer too. These were the exceptions.

| Test | What it had lost | Now |
|---|---|---|
| Two cases of output that Slurm cuts off | They always gave `--print-from`, so a plain `--resume` that lost output, their very bug, would have passed | They try a plain one first |
| Stores across two pages | It ran only strict | It runs with `--races warn` too |
| A section that closes a log | It ran only under `auto` | It runs under `release` with `continue` too. Under `stop` the lock now stays locked, as natively |
| A child's record lock by another machine's descriptor | It had the native answer, and accepts a stop | Left, with an upgrade step ([2671](2671-a-childs-lock-on-a-stand-in.md)) |
| A child that changes the job's input or link; two open sections that add to one word | Those jobs went on, and now stop or need `--repair` | Left, with upgrade steps |
| The independent check's blackouts | They give `--print-from` at once | Left. `disk::readers` has the plain `--resume` |

The model of the tally first gave a rival the digit 1, and missed it at one seed. That rival now writes a letter. The job's own racing lines put digits in that very place, so the first test could demand what LIMITS.md excepts.
The second is the test of two planted bugs. That seed was not traced.

## Native outcomes

The test is that some native run gives the same files and output.

| Argument | Verdict |
|---|---|
| Four of [the five](2622-five-native-outcomes.md) | They hold |
| The fifth, an emptied output | It holds only against a run that appends. A native `>` leaves zeroes for the lost bytes, as a trial showed |
| Stores to a mapping since the last sign; a polled name; an input that `--resume` does not compare | They hold: a native run that is killed at that sign, or is paused |
| A number that left by a file is dealt again | Not native: a crash keeps the draw. But promise 3 demands that it be discarded, so the test stands |
| An input that was first read in the last 40 ms | It fails once another thread or a child has spoken. Two cases |
| A private mapping shows no change | It fails. POSIX allows that, and no run on Linux gives it. One case |

## What is still silent

Five more clauses of LIMITS.md now have cases: a mapping beyond an input's end, a moved worker's child, a child's view of an inode, `unsafe` Rust's atomics, and `signgam`. The last was found by trying the clause on libraries that are not shared.
That clause was wrong about the texts of `dlerror`, `strerror` and `strsignal`, which stop the job.

These have no case:

- A rank's `exit_group` in assembly. It lost no write in about thirty jobs, of five programs in several modes, so the clause may be stale.
- Monotonic clocks that differ by half a round trip, and the texts of `getnetgrent` and `openblas_get_config`.
- The three other kinds of code that TRUST.md does not check.
- A child's `flock` on NFS with `nolock`.
- A store to a mapped file within one tick of the job's own write.
