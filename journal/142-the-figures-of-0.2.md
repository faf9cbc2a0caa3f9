# The figures of version 0.2, and tables that the documents used to carry

Until version 0.3 these tables stood in PERFORMANCE.md, THREADS.md, OPENMP.md, ATOMICS.md and PYTHON.md. They are of many commits, and some are of disturbed machines,
so a reader could not tell what to expect of a release. They are kept here as they were written. "Now" and "this version" mean 0.2.

## Version 0.2 on a cluster

From here on the figures are of `1f3401c`, unless a row says otherwise. `survey`, `records` and `wave` have since been timed against that version, and are about level with it.
[`hot --ring`](202-which-lock-mechanisms-stay.md), and [`wave` under `continue`](290-which-mechanisms-stay.md), have lost paths of their own and are slower than these tables say.

64 virtual machines of four cores and 16 GB, in one rental, linked by tunnels that use their own cores. **Their hosts were crowded, and grew worse.** Sixteen shots of `survey` took one machine
from 14 to over 52 s at first. The jobs on 16 machines or fewer came next, side by side, when the median was 56 s. Three machines were lost soon after. So compare only within a row.

| Program | Mode | Machines | Runs | Aim |
|---|---|---|---|---|
| `survey`, speed-up | `--run-ahead` | 64 | **51.3; 49.7; 44.7** | 36 |
| | | 16 | 12.1; 9.9; 10.7 | 11: one run of three |
| | | 4 | 2.8; 2.5; 2.7 | |
| the same, four threads to a core | `continue` | 64 | **28.0; 24.8; 22.1** | 20 |
| | | 16 | 6.3; 4.9; under 4.9, stopped at 130 s | 6: one run of three |
| | | 4 | 1.3; 1.3; under 1.3, stopped at 130 s | |
| the same, one thread to a core | `continue` | 16 | under 3.8, stopped at 150 s † | |
| with `--shuffle 1` | `--run-ahead` | 16 | 8.1 | |
| with `--passes 20` | `--run-ahead` | 16 | three runs stopped at 190 s; 4.3 in a later rental | 4: one run of four |
| with `--team 8` | `--run-ahead` | 4 | stopped at 200 s, so about 1 at best | |
| `survey`, seconds, and with `--run-ahead` | `restart` | 4 | 52 and 51; 63 and 56; 84 and 58 | |
| large `wave`, ms a step, and by hand | `stop` | 16 | 59 and 71; 51 and 56; 52 and 51 | 1.25 times |
| | | 4 | 151 and 129; 118 and 109; 129 and 174 | 1.25 times |
| | `continue` | 16 | 104; 98; the third lost a machine | 1.6 times: one of two |
| | | 4 | 124; two runs stopped at 70 s | 1.6 times: one of three |
| its MB a step, and the halos' own | `stop` | 16 | 32.7; 32.7; 32.8, and 33.5 | 1.2 times |
| default `wave`, ms a step, and by hand | `stop` | 16 | 20.0 and 15.6; 26.4 and 13.7; 21.0 and 11.1 | 1.5 times: one of three |
| | | 4 | 18.6 and 21.2; 12.2 and 17.6; 26.9 and 21.7 | 1.5 times |
| large `wave`, 1,000 steps, seconds in all | `stop` | 16 | 59; 67; 64, and one machine 220 to 263 | a third |
| `model`, 8 GB | `stop` | 16 | stopped at 110 s † | not shown |
| empty barrier, median ms | `stop` | 16 | 9.3; 7.7; 4.8 | 3 round trips: met by busy ones of 3.2 ms, but not by idle ones |
| empty OpenMP region, ms | `stop` | 16 | 8.2; 12.5; 8.0 | the same: two of three |
| `hot --ring 1M`, saved sections a second | `stop` | 16 | 1,780; longest wait 0.41 s | 2,000: **missed** |

† By a mistake, jobs on all 64 machines began before these had ended.
At `1e16991`, undisturbed, `scatter` made 0.48 of the floor. `wave` on 64 machines stepped in 32 ms against 61 by hand, a barrier of 256 nodes took 6.6 ms, and 256 threads started in 0.1 s.

**Speed-up** is the median machine's native time for 16 shots, times the number of machines, over the time from launch to exit for 16 shots a machine. That median was 36.5, 35.2 and 39.3 s for seeds 7, 8 and 9, just before
each run on 64 machines, and with all of them busy. The smaller jobs are set against the same times, although the machines had slowed by then. [speedup.jsonl](figures/speedup-0.2.jsonl) has the runs, and the plot shows
one that was stopped as if it had ended then. With 16 sections in flight on each machine, `wire_floor` made 137,000 to 204,000 a second on 64 machines, and 21,000 to 24,000 on 16, where an earlier rental had made 59,000.

`wave` is set against its own version by hand, which swaps halos over TCP, run just before it. The `continue` rows share the rival of the rows above. Its large size is `--planes 4096 --side 256`.

**Answers.** Every `survey` that ended with the usual number of passes gave the native digest, and the one with 20 passed its own check. Every `wave` gave its rival's digest, but one. In that run, under `continue`,
a machine went silent and was dropped. `wave` does not handle deaths, so it printed a wrong digest with status 0, and lockclock said on standard error that it might. Such a job now stops instead.

![The speed-up of `survey` on 1, 4, 16 and 64 machines](figures/speedup-0.2.png)

### What stands in the way

- **`survey` with `continue`** waits for its unlocks. Each takes [two hops](119-witnesses.md), a thread makes 2,048 of them in a shot, and four threads to a core hide only part of that.
- **`survey` with `--run-ahead`** loses its node's own processor time, since that stops a team which needs all four cores ([the journal](113-neighbours-share-a-home.md)).
- **With `--passes 20`** each pass is saved, copied, written back and copied again ([the journal](92-deferring-a-round.md)).
- **A team on two machines** passes 2,400 barriers in a shot, each with a halo, and a step is shorter than a round trip.
- **Barriers** cost little more than their bare datagrams, which took 4.5 and 6.7 ms here (`barrier_floor.c`).

The journal has [stencils of other shapes](183-other-shapes.md), and [what checkpoints and restarts cost](128-what-a-loss-costs.md).

## Version 0.2 on one machine

32 cores, with nodes on loopback. Old and new commits ran in turn. The mode is `stop`, with two copies, unless another is named. The host was disturbed during the last runs of `1f3401c`.
The runs of `43c13c9`, which differs by two small fixes, were on a quieter one.

| | Before this version (`fc1533c`) | Now | Native | `43c13c9` | Native beside it |
|---|---|---|---|---|---|
| `wave`, 16 threads on 4 nodes, seconds | 7.64; 5.70; 5.56 | 1.07; 1.00; 1.09 | 0.89; 0.80; 0.88 | 0.86; 0.85; 0.90 | 0.78; 0.73; 0.69 |
| `survey --shots 4 --steps 600`, the same | 34.3; 33.6; 30.6 | 2.53; 2.35; 2.64 | 2.15; 1.95; 2.25 | 2.37; 2.21; 2.39 | 1.87; 1.90; 1.91 |
| `model --megabytes 512`, the same | 10.0; 7.6; 7.0 | 1.62; 1.34; 1.78 | 0.58; 0.60; 0.62 | 1.40; 1.37; 1.65 | 0.54; 0.47; 0.56 |
| `wave`, large but with 2,048 planes, ms a step | | 55; 54; 59 | 76; 69; 68 | 45; 61; 53 | 36; 59; 51 |
| the same with Open MPI over TCP | | | | 35; 41; 30 | |
| `survey --shots 16` with `continue`, seconds | | 16.5; 18.9; 22.1 | 13.8; 30.5; 16.8 | 15.4; 14.4; 14.1 | 11.4; 10.9; 12.7 |
| the same with `--run-ahead` and `--passes 20` | | 21.5; 25.1; 25.4 | 13.2; 13.7; 15.4 | 19.5; 17.7; 19.6 | 13.2; 13.0; 14.0 |
| `survey --shots 2`, 4 threads on one node, one copy | | 4.30; 4.99; 6.37 | 4.31; 5.16; 5.73 | 4.85; 4.41; 4.47 | 5.19; 4.45; 4.88 |

| Thousands of saved sections a second, on 8 nodes | `fc1533c` | Now | `43c13c9`, and `fc1533c` beside it |
|---|---|---|---|
| `records`, 64 workers | 107; 119; 116 | 110; 125; 93 | 123; 140; 117, and 127; 114; 145 |
| its acquire p99, ms; its bytes a section | 1.4; 0.6; 0.9; 1,176 | 0.8; 0.5; 1.9; 1,155 | |
| `scatter` | 69; 83; 72 | 73; 78; 68 | 77; 87; 76, and 83; 78; 90 |
| `hot`, 500 workers | 7.0; 7.4; 6.8 | 16.4; 17.7; 13.6 | 21.1; 21.8; 19.1, and 7.9; 8.0; 8.5 |
| its acquire p99, ms | 132; 129; 135 | 74; 63; 84 | |

So `records` and `scatter` are level with version 0.1 or a little behind, and [a longer series](180-sections-again.md) put them 6 and 9% behind. The rest of this section is of `43c13c9`.

| Thousands of sections a second | lockclock | Redis | Open MPI | lockclock, and the baseline (`8071eb1`) beside it |
|---|---|---|---|---|
| `records` | 110; 132; 125 | 84; 91; 88 | 101; 100; 96 | 122; 143; 120, and 73; 78; 78 |
| `hot` | 21.7; 21.1; 19.0 | 7.4; 7.3; 6.6 | | 21.0; 20.4; 22.3, and 4.1; 4.7; 4.2 |

The baseline has no threads, so it cannot run the other programs.

| | Runs | Aim |
|---|---|---|
| A section of `one_record` with `--run-ahead`, one thread, µs | 3.5; 3.4; 3.3 | 5 |
| the same, 16 threads with a lock each | 7.8; 7.3; 7.9 | 5: **missed** |
| Taking 256 locks at once, and writing 2 MB, seconds | 0.08 to 0.12 | 0.5 |
| Scratch memory that is freed in its section, KB sent | 48 to 52 | 20,000 |
| A large block of which one byte is touched, µs | 3 to 59 | 2,000 |
| An empty OpenMP region of 4 threads on one node, µs | 3.8; 3.9; 3.6 | 15 |
| `model` with 1 GiB on 2 nodes, GB in all | 2.47; 2.45; 2.48 | 2.75 |

Splash-3's fmm and barnes [remain far slower than native](180-sections-again.md#splash-3).

## Threads against ranks

[`benchmarks/threads_records.c`](../benchmarks/threads_records.c) is the `records` benchmark as a threads program.
These figures are older than the shared image, and have not been measured again.
They are of a5133b6, on one otherwise idle machine of 32 cores: 8 nodes, 64 workers, no skew, each mutex beside its record;
medians and ranges of three 8-second runs, taken in turn. Bytes are the whole job's, its start and end included.

| | Sections a second | Of the ranks version | Bytes on the wire a section | Of the ranks version |
|---|---|---|---|---|
| `lockclock bench records` | 160,000 (101,000 to 177,000) | | 1,227 | |
| Threads, counting on their stacks | 172,000 (152,000 to 184,000) | 1.07 | 1,213 | 0.99 |
| Counting in the heap, between sections | 163,000 (160,000 to 190,000) | 1.02 | 1,214 | 0.99 |
| Counting in the heap, inside sections too | 100,000 (87,000 to 103,000) | **0.63** | 1,436 | **1.17** |

So change a thread's own counters after the unlock: inside a section they become part of that lock's data.

[The journal](96-starting-threads-together.md) has what starting and joining 256 threads costs.

## Public threads programs

Source unchanged, on four nodes, as an ordinary user, each compared with a native run of the same binary: all output
but for lines that give times. The seconds are of one run on an idle machine, except that the last three rows and the
`release` runs were made while it was heavily overloaded. These inputs are far too small to gain from a cluster. This table, and
the one of the Open POSIX Test Suite below, are of version 0.1, which had no shared image and no atomics.

| Program | Input | `auto` | `release` | `entry` | Seconds: native, `auto` |
|---|---|---|---|---|---|
| Phoenix 2 histogram | 24 MB | same (1) | same (1) | same (1) | 0.03, 0.2 |
| kmeans | 20,000 points | same | same | same | 0.3, 2.5 |
| linear_regression | 50 MB | same | same | same | 0.03, 0.5 |
| matrix_multiply | 300 × 300 | same | same | same | 0.02, 0.1 |
| pca | 300 × 300 | same | same | same | 0.03, 0.2 |
| string_match | a million keys | same (2) | same (2) | same (2) | 0.02, 0.2 |
| word_count | 1.5 million words | same | same | same | 0.1, 0.6 |
| Splash-3 lu, both layouts | 512 × 512 | same | same | same, by luck (4) | 0.04, 0.2 and 0.9 |
| fft | 2^18 points | same (3) | same (3) | **wrong** (4) | 0.03, 0.5 |
| radix | 2^20 keys | same | same | **wrong** (4) | 0.03, 0.4 |
| water-nsquared | 512 molecules | same | same | **wrong** (4) | 0.02, 0.2 |
| water-spatial | 512 molecules | same | same | **wrong** (4) | 0.02, 0.1 |
| cholesky | tk14 | same | same | **crashes** (4) | 0.02, 0.2 |
| fmm | 256 particles | same (5) | same | **crashes** (4) | 0.01, 0.4 |
| ocean | 258 × 258 | runs (5) | runs (5) | **deadlock** reported (4) | 0.14, 1.4 |
| barnes | 512 bodies | runs (5) | runs in 18 s; once **not in 30 s** | **crashes** (4) | 0.01, 2.8 |
| barnes | 8,192 bodies | **not in 40 s** | **not in 100 s** | not run | 0.1 |
| radiosity | coarsest settings | **crashes** (6) | same counts | not run | 0.1, 3.6 under `release` |
| radiosity | default settings | **crashes** (6) | **not in 100 s** | not run | 11 |

1. It prints its whole answer and then aborts, natively too: it frees a pointer that it never allocated.
2. Its threads print their finds in whatever order they make them.
3. Its own test passes. A debugging line comes once for each thread, because its flag is shared without a lock.
4. Splash-3 makes its barriers from a mutex and a condition variable, which `entry` is not meant for.
5. It prints no result that depends on the computation.
6. It takes a task from a queue and finds it unfilled: it needs `release`, and there is no warning beforehand.

The next table is of this version: Debian's own binaries, on 100 MB of text and four nodes, as an ordinary user. Their threads use `main`'s files. Each is one run, on a
heavily overloaded machine, and none of them gains from a cluster.

GNU `sort` has a data race, which the order of stores on one x86-64 machine hides. Here it crashes now and then ([the journal](160-serial-sections.md)).

| Program | `auto` | Seconds: native, `auto` |
|---|---|---|
| `zstd -T8`, and `zstd -d` | same, with a warning about one mutex | 0.3, 17.5; 0.2, 26 |
| `lbzip2 -n8`, and with `-d` | same | 1.2, 6.8; 1.3, 34 |

The Open POSIX Test Suite has 195 cases for mutexes, condition variables, barriers, read-write locks and their
attributes. Under `auto`:

| | Cases | Which, without `pthread_` |
|---|---|---|
| Pass | 134 | All that pass natively and need none of the following |
| Do not pass natively either | 4 | barrier_destroy 2-1; rwlock_unlock 3-1, 4-1, 4-2 |
| Stopped for `fork` | 11 | barrierattr_getpshared 2-1; cond_init 4-1; cond_timedwait 2-4, 2-7, 4-2; cond_wait 2-2; mutex_init 5-1; mutex_trylock 1-2, 2-1, 4-2; rwlockattr_getpshared 2-1 |
| Stopped for `pthread_cancel` | 9 | barrier_init 4-1; cond_broadcast 1-2, 2-3; cond_destroy 2-1; cond_signal 1-2; cond_timedwait 2-6; cond_wait 2-3; mutex_init 1-2, 3-2 |
| Stopped for `pthread_kill`, which did not work then | 4 | barrier_wait 3-1, 3-2; mutex_lock 3-1, 5-1 |
| Poll an unlocked flag, and **fail** | 22 | barrier_wait 1-1; cond_broadcast 2-2; cond_signal 2-2; cond_timedwait 1-1, 2-1, 3-1, 4-3; cond_wait 4-1; mutex_trylock 4-3; rwlock_rdlock 1-1, 2-1, 2-2, 2-3, 4-1; rwlock_timedrdlock and rwlock_timedwrlock 6-1, 6-2; rwlock_unlock 1-1, 2-1; rwlock_wrlock 1-1, 2-1 |
| Poll an unlocked flag, and **hang** | 11 | cond_broadcast 1-1, 2-1, 4-1, 4-2; cond_signal 1-1, 2-1, 4-1, 4-2; cond_wait 1-1, 2-1; mutex_trylock 1-1 |

## Public OpenMP programs

Source unchanged, as an ordinary user: the NAS benchmarks 3.4.1 in Fortran, class A; 1,000 steps of fdelmodc's acoustic
scheme on 2,000 by 1,300 cells, with tapered edges; and Debian's zstd and lbzip2, compressing 100 MB of text. Every NAS run passed its
own verification, and the others' files were the native ones, bit for bit.

Each cell has the least and the most seconds of its runs, with the `quick` build. NAS gives its own time, and the others' is from launch to exit.

| | Native, 4 threads | One node | 4 nodes of 1 | Native, 16 threads | 4 nodes of 4 | 4 real machines |
|---|---|---|---|---|---|---|
| Where | 4 idle cores | the same | the same | 32 cores, load 20 to 24 | the same | 4 cores each |
| Runs | 4 | 4 | 2 | 2 | 2 | 1 to 3 |
| EP | 0.86 to 1.11 | 0.85 to 1.16 | 1.11 to 1.20 | 0.31 to 0.35 | 0.36 | 0.37 to 0.43 |
| CG | 0.14 to 0.22 | 0.57 to 0.72 | 3.1 to 3.5 | 0.06 to 0.07 | 3.2 to 5.5 | 14 to 30 |
| MG | 0.23 to 0.29 | 0.23 to 0.25 | 1.6 to 1.7 | 0.11 to 0.12 | 0.8 to 1.1 | 6.2 to 7.4 |
| FT | 0.41 to 0.51 | 0.53 to 0.61 | 13 to 15 | 0.18 to 0.30 | 9.7 to 10.8 | 43 |
| fdelmodc | 2.5 to 3.1 | 2.6 to 3.5 | 19 to 20 | 1.5 to 1.6 | 13 to 24 | **120** |
| zstd | 0.19 to 0.22 | 1.3 to 1.7 | 4.3 to 5.1 | 0.15 to 0.18 | 2.5 | 53 |
| lbzip2 | 1.2 to 1.4 | 1.5 to 1.8 | 2.8 to 2.9 | 0.42 to 0.44 | 1.2 to 1.6 | 12 |

Only EP is worth a cluster at this size. CG has some 850 reductions in a tenth of a second, and every node reads the whole of its vector
in each of 400 iterations. MG's coarse grids have more barriers than work. FT moves its whole array across the network at each transform, 9 GB in all.
fdelmodc has 19 barriers in a step of 1.3 ms, and deals the strips at its sides over all threads. An empty barrier takes 65 µs between 4 nodes of an idle machine,
and 1 to 2 ms between 4 machines. Another run of it on those was stopped at 100 s.

The columns for several nodes of one machine are from before [barriers became cheaper there](171-barriers-of-a-fine-grained-program.md). They suffer greatly from other load,
as libgomp's own threads do.

Of GCC 12's own tests of libgomp, 839 pass natively and declare no `target`. On 2 nodes of 2 workers, 810 passed. The rest:

| Tests | Why |
|---|---|
| 19 | A task with `detach` |
| 4 | Fortran's `asynchronous='yes'`. Opening a unit with it now stops the job, which may fail a few tests more |
| 3 | Refused for `target` |
| 1 | It needs cancellation |
| 1 | It expects `omp_pause_resource` to end the threads |
| 1 | It makes 300,000 atomic updates, and did not end in 30 s |

[`benchmarks/regions.c`](../benchmarks/regions.c) times each construct when it has nothing to do. An empty region of 4 threads took 3.7 to 6.4 µs on one node
that had cores to spare, and 130 to 230 µs when the machine had three times as much work as cores. One of 64 threads on 16 machines took 5.5 to 7.3 ms in three runs,
which was 2.4 to 3.0 round trips. It takes two whole barriers instead on more machines than that, with `--nodes-per-host`, and with `--on-failure restart`.

## Atomics

[`benchmarks/atomics.c`](../benchmarks/atomics.c) times one operation in each of several threads at once. These are single runs of the `quick`
build on four posed nodes, while other work kept the machine's 32 cores at a load of about 40, so take them as orders of magnitude. They are from before atomics interrupted other threads.
An atomic instruction on private memory costs a trap, which is about 4 µs.

| Microseconds | 4 threads, natively | 4 threads | 16 threads |
|---|---|---|---|
| A fence, with nothing to publish | 0.025 | 11 | 32 |
| An addition to a shared word that no other thread uses | 0.020 | 320 | 1,200 |
| All add to one word | 0.16 | 760 | 11,000 |
| The same by compare-and-swap, as for a floating-point sum | 0.10 | 2,100 | 28,000 |

## Devito

[`benchmarks/devito_steps.py`](../benchmarks/devito_steps.py) steps an 8th-order wave with one source and a line of receivers, in three laps of 50 steps,
after 6 in which the arrays find their nodes. These are the `quick` build with `--on-failure stop`, run as an ordinary user. Every job's traces were those of a native run.

| 384³ cells, milliseconds a step | Natively | As a job | Runs |
|---|---|---|---|
| 4 threads on one node, on an idle machine of 4 cores | 27 to 31 | 28 to 38 | 4 |
| 16 threads on 4 nodes, on an idle machine of 32 cores | 15 to 17 | 29 to 33 in the first lap, then 24 to 29 | 3 |

The second row was run as root, and is 1.4 to 1.7 times native after its first lap. A step has eight barriers.

The next table is of 8 virtual machines with 4 cores and 16 GiB each, whose links carry 70 to 200 MB/s and whose speeds vary. Each row is one job. The native figures are
all the laps of four or eight of the same machines. The rows marked † are of earlier code, beside two or three machines.

| Model | Memory | One machine, ms a step | 8 machines, each lap | The first 6 steps |
|---|---|---|---|---|
| 860³, in laps of 40 | 11 GB | 455 to 632 | 237, 160, 146 | 15 s |
| The same on crowded hosts, in two jobs | | 364 to 589 | 349, 243, 167; 419, 246, 208 | 21 s; 30 s |
| The same with one slow machine, in laps of 25 | | 223 to 594, and 836 to 879 | 312, 228, 233 | 20 s |
| The same with `--filled`, in laps of 10 | | | 533, 383, 359 | 24 s |
| 12,000 × 256 × 256, in laps of 40 | 14 GB | 513 to 628 | 364, 241, 221 | 21 s |
| 3,600 × 256 × 256, `--tilted` † | 12 GB | 506 to 542 | 357, 194, 213 | 26 s |
| 1,100³, in laps of 20 † | 22 GB | does not fit | 404, 303, 249 | 27 s |

So once it has settled, a step of the cube was 3.1 times faster than on the fastest machine in the best job, and no faster in the worst. The long model's was 2.3 times faster.
All wait for the slowest machine. In a step of 167 ms, that one computed for 90 and spent 18 in faults, where others computed for 50. Some 45 ms more went on the source, the receivers and
the barriers, which take about 20 round trips whatever the model's size. The first steps are bound by the first machine's link, over which the model leaves.

**These waves have reached few of the halos,** and a halo that does not change is not sent. Once they fill the model, each machine sends two faces in every step.
Those of the cube are 12 MB each, which added about 130 ms with `--filled`, and those of the long models 1.2 MB for each field. So put the longest side first.
