# Between ranks, an `omp atomic` on a `long double` loses updates without a word

- **Found by** an independent test of ranks' atomics.
- **Showed as** the title says. Three ranks each made 50 updates on a region, and the count was short, with status 0.
- **Cause.** Such an object is changed under `GOMP_atomic_start`, which in a rank was libgomp's own lock.
- **Fix.** In a rank, `GOMP_atomic_start` looks at the instructions that follow its call, and adds a lock of the job's if they use a region ([921](../921-a-ranks-threads-and-long-sections.md)). Private updates pay for that look.
- **Test.** `the_locks_and_wide_atomics_of_openmp_keep_other_ranks_out` in `tests/tests/ranks.rs`.
