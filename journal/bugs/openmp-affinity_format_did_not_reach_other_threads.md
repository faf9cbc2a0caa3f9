# The format that `omp_set_affinity_format` set did not reach other threads

- **Found by** an independent test of OpenMP.
- **Showed as** libgomp's default text in thread 1.
- **Cause.** Only the caller's own libgomp was told.
- **Fix.** The format is kept in shared memory.
- **Test.** `the_format_that_main_sets_describes_every_thread` in `tests/tests/openmp.rs`.
