# Random programs on real processes

**The problem.** Version 0.2 passed 2,196 independent checks and millions of simulated seeds, and still gave race-free programs
[wrong answers](200-three-wrong-answers.md) with no fault at all. The simulator has no `malloc`, no OpenMP and no compiler, and the
checks on real processes were programs that somebody had thought of. Throwaway generators found the bugs within an hour.

## Where the model lives

Only the chosen forms were built.

| Option | Verdict |
|---|---|
| One C program in which every thread draws the same events and keeps the model | Nothing to generate. But a failure is a seed and nothing else, and cannot be cut down |
| **Threads: the model is in Rust, and writes a script that one C program plays** | The model has sets of accesses and its own tests. A failure names a line, and a script of 100 lines can be written by hand to try a guess |
| Threads as C source | A script has up to 20,000 lines, and the compiler adds nothing to calls of `pthread_` |
| **Solvers: a short C source for each seed, linked with one model** | Here the compiler matters. Iterations ran twice only because it had copied a call |
| Compare a digest with a native run | It says that something was wrong, but not which read, and misses a stale byte that is overwritten |

Bytes are a function of their offset and a version, in seven styles, because writes are found by comparing memory and so it matters
which stores change nothing. ThreadSanitizer found no race in 180 seeds (`--native`); it cannot follow libgomp, so the third of those that use OpenMP only gave the right answer.

## Do they catch the known bugs?

Each was put back alone on `cff789b`. Every row is of fresh seeds of one kind, in all modes and placements, on a machine with two to three times as much work as cores.

| Bug | Kind | Seeds that failed | The first |
|---|---|---|---|
| A block that is dealt again within a section loses bytes | `threads` | 18 of 200 | 9th |
| A withheld page is glimpsed | `threads` | 8 of 600 | 11th |
| A dynamic loop is known by its return address | `openmp` | 2 of 200 | 80th |
| A combiner reads stale data | `openmp` | 5 of 200 | 65th |

So the 42 seeds of `make test` would notice the first in most runs, and each of the others in one run of some four to nine. `make random` is for after a change.

**The first version caught neither of the first two,** in 200 seeds, though it had `free` in sections and chains of locks. Both were known, and still had to be aimed at.

- The heap remembers a block until its thread next synchronises, which hid the first. An inner section between `free` and `malloc` gave 21 failures in 200, with all of 0.2's bugs.
- The second needs a page that the reader has never had, and no round meanwhile. Fresh pages alone gave none in 650.
- We guessed that the reader must have polled first. That gave none in 300, and scripts written by hand showed that polling *prevents* it.
- What worked was leaving things out. With only one or two kinds of incident in most programs, and teams that do nothing else in a third, it was 1 in 400.
  With the threads brought together first and the reader taken from another team, it was 3 in 400.

A busy program refreshes its own stale pages. A bug that nobody knows of may well need a kind of quiet that these programs still lack.

## The model was made stricter

At first it let data change its lock only across a publication. But the contract's one worry there is a store that changes nothing, and the model
already asks that a reader be sure to see *every* earlier write of a field. So any change of lock is now tried, as are sections that a post or an inner mutex saves
so far. The system passed.

## What the runs found

All were on a shared machine, at a load of 80 to 120 on 32 cores, where a seed took about 0.8 s of processor time.

At `8e03260`, once the known bugs were mended, 4,999 of 5,000 fresh seeds passed, and none read a wrong byte.

| | `stop` | `--run-ahead` | `restart` | The same, with a node killed | `continue` |
|---|---|---|---|---|---|
| `threads` | 998 | 497 | 285 | 207 | 513 |
| `openmp` | 996 | 299 | 216 | 156 | |
| `stencil` | 361 | 192 | 84 | 68 | 127, and one timed out |

That one went through 8 MB arrays row by row with `--cache 1M --shrunk-limits`. It had not ended after 240 s, and when run again gave the right answer after 759 s. Two
earlier seeds thrashed likewise. We took that for the generator's fault: a job with a cache now gets no large grid and no loop that stores by
columns, and one with shrunk limits at least 4 MB. Keeping some blocks for each worker might cure the worst of it, but would break the bound of `--cache` on a node with many.

A loop of fresh seeds also followed the changes to pages, locks, restarts, reductions and the heap. From `b36da8a`, which has pages with several writers, to `429fbf1`,
all 4,430 passed, 1,500 of them at `76b32bc`. They missed a wrong answer of the first discards, in which an outer section's dead bytes entered a private page.

At `1b4c550`, all of 2,400 more passed.

They found one new bug. A solver stood at a barrier for good, once in 60 seeds, just after pages came to have several writers. It did not come back in 94 runs of that program and a denser one.
The simulator then showed a livelock that fits it, in which writers were offered a page in turn and each declined. The simulator also found a wrong answer after a
sharer's death, which these programs cannot reach. So they are no substitute for it: they try few interleavings, but of the whole system.

**Left out:** ranks, `--data`, deaths under `continue`, read-write locks, signal handlers, `dlopen`, C++ and Fortran. Nothing cuts a failing script down by itself.
