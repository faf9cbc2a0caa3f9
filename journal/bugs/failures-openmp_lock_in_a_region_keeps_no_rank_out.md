# An OpenMP lock in a region kept no other rank out

- **Found by** an independent test of ranks that use OpenMP.
- **Showed as** a count of about 140 for 300 under `omp_set_lock`, with status 0.
- **Cause.** In a rank those functions went to libgomp wherever the lock lay, and libgomp's atomics do not trap.
- **Fix.** A lock in a region is the job's, as a mutex is, also where libgomp was linked first.
- **Test.** `the_locks_and_wide_atomics_of_openmp_keep_other_ranks_out` in `tests/tests/ranks.rs`.
