# LLVM's and Intel's OpenMP on the same core

## The problem

clang's programs and MKL's threaded layer call `__kmpc_*`, and were refused. A prototype of 56 lines over GCC's entry points ran NAS and LULESH. But it was wrong for a
`threadprivate` variable that thread 0 had changed, and it copied 512 bytes of each stack for a reduction, in the hope that the variables lay there.

## Decisions

`crates/preload/src/openmp/llvm/` only translates. Teams, schedules, stealing, locks, counting sections and tasks are those that GCC's calls use.

| Question | Options | Chosen |
|---|---|---|
| `__kmpc_reduce` passes pointers into the caller's stack | A tree, as LLVM has, shares every stack. The atomic form takes a token for each variable. Or each thread merges under one lock | The lock, as for GCC's arrays. The wrapper also reads the merge of scalars from the IR and offers it to the barrier, so marked code takes no lock |
| The cache of `threadprivate` is a shared global | Use it under a lock, or ignore it | Each thread has its own table. The first bytes are kept in shared memory at the first call by any thread, which comes before any store |
| About 500 further names | A stub for each, or a look at the caller's imports | The imports, at a file's first call. It also catches names that do not exist yet. It stops a file that would never have made the call |
| `depend(sink)` with a static schedule, where the program makes no call between chunks | A shared bitmap, or the turn of `ordered` | The turn. A thread gives it up when it waits for an iteration beyond its chunk |

## What failed

Allocators, places and affinity formats were first left to the program's runtime, as they had been to libgomp. Any of those starts libomp. `omp_display_affinity` then crashed, `omp_pause_resource` failed,
and libomp's files appeared in `/dev/shm`. They are now served here for both interfaces. Only `omp_display_env` and the tools' functions still start it.

Comparing a job with clang's native run gave false alarms. With clang 14 and its libomp, natively: `lastprivate` after a `dynamic` loop varies from run to run; `scan` and `lastprivate(conditional)` on a
`for` inside a region give garbage; a reduction of a section of a global array updates the global itself. That last race is hidden on one machine, and lost updates in a job. So most tests compare clang's job with GCC's native run.

## Figures

`lockclock run --nodes 4 --workers-per-node 2 --report`, eight threads, `-O3`, one run each on a loaded machine. The digests agree.

| | Sections, GCC 12 and clang 14 | Round trips | MB sent |
|---|---|---|---|
| `solver --planes 64 --side 64 --steps 30` | 5, 5 | 316, 309 | 25.5, 24.9 |
| `gradient --shots 8 --batch 8 --samples 100` | 5, 5 | 79, 75 | 3.7, 3.8 |
| `migrate --frequencies 32 --traces 200 --work 10 --stack 0` | 37, 37 | 63, 62 | 1.5, 1.3 |
| the same with `--stack 1`, by `omp atomic` | 37, 37 | 98, 81 | 3.0, 2.5 |
| the same with `--stack 3`, an array's reduction | 45, 45 | 66, 73 | 0.8, 0.9 |

clang 14's `gradient` takes three times GCC's processor time natively, with or without the wrapper: 4.8 s against 1.6. clang 23's takes 1.4.
Before clang's floating-point loops were posted, the test of stacking by `omp atomic` did not end in five minutes. It now takes seconds.

Seconds on a quiet machine of 32 cores, with the same nodes and threads, as the range of three runs:

| | GCC natively | In a job | clang 14 natively | In a job |
|---|---|---|---|---|
| `solver --planes 200 --steps 150` | 6.0-7.9 | 8.1-10.2 | 6.4-7.9 | 10.2-11.8 |
| `gradient --shots 8 --batch 8 --samples 500` | 0.84-1.17 | 1.12-1.30 | 2.35-2.56 | 2.74-3.34 |
| `migrate --frequencies 128 --traces 1000 --work 100 --stack 1` | 0.05-0.06 | 0.46-0.48 | 0.04-0.05 | 0.42-0.51 |

clang's `solver` was 15 to 27% slower than GCC's in a job, and at most 6% natively. The cause was not found.

## Public tests

Four threads on three nodes under `restart`, with 60 s for each. LLVM's are those of `llvm-mirror/openmp`, without `ompt` and `affinity`. OpenMP_VV's are those whose own text has no `target`.
A test passes by its exit status, with the variables of its first `RUN` line.

| | Pass | Clear stop | Fails natively too | Does not build | Out of time | Fails only in a job |
|---|---|---|---|---|---|---|
| LLVM's, GCC 12 | 72 | 1 | 8 | 28 | 9 | 1 |
| LLVM's, clang 14 | 85 | 11 | 6 | 3 | 9 | 5 |
| OpenMP_VV, GCC 12, with Fortran | 88 | 35 | 2 | 16 | 0 | 0 |
| OpenMP_VV, clang 14 | 69 | 1 | 15 | 21 | 0 | 0 |
| OpenMP_VV, clang 23 | 82 | 1 | 0 | 23 | 0 | 0 |

Eight of those nine pass with one repetition of 100 iterations, in place of ten of 1,000. The ninth hangs: its `single nowait` waits for a later `single`.
The failures check the sizes of `guided` chunks (one with GCC, two with clang), what `omp_get_schedule` says of libomp's defaults (two), and libomp's block time. None checks a computed result.
One of GCC's 88 crashed at first, since its `allocate` clause passed one of our allocators to libgomp. It was run again alone when that was mended.
