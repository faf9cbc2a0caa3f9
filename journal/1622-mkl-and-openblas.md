# 1622. MKL and OpenBLAS

Six threads that each called MKL's `dgesv` 2,000 times had not ended after 90 s. Its allocator's spin locks and counters were shared, and the job was strict. Each thread now has its own globals of MKL, as of OpenBLAS.

| That program, with a team of 32 on a crowded machine | Processor time in user mode |
|---|---|
| Private globals | 26 s, mostly to search the kernels' library for atomics in each thread |
| And no such search | 10 s |

Sharing the globals and replacing only the allocator was weighed on paper. MKL fills tables lazily behind plain loads, so the job would have stayed strict.

## What reading it found

MKL has no sources. We searched the machine code of 2025.3's core, sequential, AVX2 and VML libraries for locked instructions and calls of its lock, and looked through their lists of globals. Most of those functions were judged by name.

- Locked instructions lie in the allocator, the tables of generated code and of random streams, and in the barriers and task queues of its own teams: PARDISO, LAPACK, `gemm`, the transforms.
- **A plan has a spin lock.** `inline_1d_via_2d` locks a word of the descriptor to borrow its work buffer, and `mkl_serv_unlock` is a plain store. Threads may share a plan, so trusting the library as it is would have been wrong. Its three functions for locks are now ours.
- **A plan needs its maker's globals.** The first form crashed in any thread that used `main`'s plan: `dfti_allocate` is set only by a commit. Each thread now makes a small plan before it first uses one.
- Settings would have stayed with their thread, and `mkl_set_interface_layer` changes the width of every integer. Those go through the environment.

Sparse handles, PARDISO's factors, convolution tasks and random streams that `main` had made gave the native numbers in four threads. MKL's generated kernels and its cluster functions were not tried.

## OpenBLAS

Its build for OpenMP takes its number of threads from `omp_get_max_threads`, so it is now told 1. `openblas_set_num_threads` stopped the job, and now does nothing. All three of Debian's builds give the native answer.

## What it costs

Neither library's own threads are spread. They wait for each other by plain loads, so that would need a strict job. MKL with GNU's layer could run so before, and now uses one core for a call from `main`.
