# The OpenMP build of OpenBLAS stopped the job at a product in `main`

- **Found by** an independent test of installed libraries.
- **Showed as** status 70, for starting threads in a private library.
- **Cause.** That build takes its number of threads from `omp_get_max_threads`, so `OPENBLAS_NUM_THREADS=1` did not hold it back.
- **Fix.** It is told 1. So is Debian's `libblas`, which an independent test of the fix found to have its own copy of that code.
- **Test.** `the_build_of_openblas_for_openmp_runs_in_its_caller` in `tests/tests/libraries.rs`.
