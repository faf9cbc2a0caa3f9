# Checking posted images, four hops and the new default from outside

A model that wrote none of the code checked the five promises on twelve builds, from `0b571893` to `6ab69fc1`. Four of those were merges of work that had yet to land.

## Recorded jobs

The loads, faults and checker are those of [entry 2860](2860-checking-bindings-posted-updates-and-drains.md), on 3 to 9 machines. One lane had 6 to 9 under `continue`, so that a third machine was the witness.
Before the last build, 366 jobs had `continue`, 261 `restart`, 135 `--data`, 58 `--run-ahead` and 52 `stop`. 102 named `auto` and were judged as `release`, and 31 had `entry`.

| Build | Jobs | Faults | Sections | Dead workers | Unlocks in doubt | Restarts | Wrong |
|---|---|---|---|---|---|---|---|
| Earlier ones | 709 | 8,810 | 4,539,465 | 2,825 | 507 | 1,000 | 0 |
| `7a869c06` | 108 | 1,296 | 717,575 | 522 | 87 | 125 | 0 |
| `373c1fd9` | 55 | 696 | 1,143,714 | 222 | 47 | 86 | 0 |
| `6ab69fc1` | 12 | 160 | 302,352 | 94 | 12 | 18 | 0 |

Ten jobs stopped, each rightly: eight had lost all their ranks, and two half of the machines that drains had left.
The checker called one of those two wrong. The driver had taken a drained machine's status of 0 for the job's, and two threads' records ended before the read in question.

## Programs that check themselves

| Tried | Runs, with those on `7a869c06` and `373c1fd9` | Faults | Found |
|---|---|---|---|
| Images under `critical` whose order matters; sections that divide by an invariant | 219, 21 | 42 | nothing, on the builds that had the fix below |
| Generated reductions, atomics and `critical`s, by GCC, gfortran and clang | 274, 27 | | nothing |
| Posted and plain uses of a word | 70, 12 | 55 | nothing |
| `main` beside sleepers, with eight kinds of lock; Python's threads and Numba | 321, 16 | 135 | nothing |
| Teams on one node, against vector clocks | 246, 78 | 80 | nothing. Its first form was right even under `entry`; the one that fails there ran on those two builds |
| `std::call_once` with throws, nesting and outer mutexes | 21, 1 | 11 | nothing |
| Drafted models, some with memory that comes and goes; scans of bound pages | 43, 8 | 90 | nothing |
| Sequences of `single` | 39, 13 | 4 | a stop |
| `attach` among killed commands and machines | 65, 7 | 393 | nothing. One command was killed after it had taken the job's end, so the status was gone |
| The imaging programs against native digests | 103, 23 | 227 | no wrong digest |
| Files and output of 6 to 21 machines; bound records, windows and random programs | 180, 40 | 152 | nothing |
| 42 habits by default and under `stop`; 132 privileged cases with no mode named | once each | | lost output |

| Find | Now |
|---|---|
| A posted `critical` computed on a value that missed its own update, and died of SIGFPE or SIGSEGV | mended |
| The wrapper changed the schedule of Devito's sums, and so their rounding | mended |
| Going back moved aside a line that another program had appended to a file that a child had mapped | mended |
| A program that sent itself SIGKILL was run ten times, and lost its output | mended |
| clang's `single copyprivate` after a `single nowait` stopped a right program | mended |
| The monotonic clock goes back across a name that a thread polls | has a case |

Four runs of a shuffled `survey` with a checkpoint every 200 or 300 ms did not end within 150 s at a load of about 80, nor one drafted model within 60 s. Those that were looked at were slow and not stuck, and a smaller `survey` took 33 s on both this build and `1db6b96b`. One more run's folder was removed under it.
Two jobs that named no mode stopped at a kill, as documented: one had given its checkpoint's memory up, and Python had just asked for the offset of its output.
By default, a program that waits for a file in answer to each line that it prints takes 0.7 to 2 s a line, where `stop` takes milliseconds.

Plain clang 14 gives all threads one copy of a section of a global array that is reduced. The job named that race, and the generator now avoids it.

## Not checked

More than 21 machines, so not 256 nodes with 20,000 locks; real machines; Rust programs; MKL and MPI; file servers; Slurm, and SIGTERM as a drain; stragglers; spreading from a machine that is really full;
waiters that are pinned to cores and a node's thread for sends, which need an idle machine and were not seen in use; and every promise of speed (P8 to P12).
