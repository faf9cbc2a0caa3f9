# FFTW's threads stopped the job if a plan had two parallel levels

- **Found by** a test of installed libraries.
- **Showed as** a stop, for using another thread's stack.
- **Cause.** A worker of FFTW's pool hands a loop on its own stack to one that it has not created.
- **Fix.** Every stack is shared ([1442](../1442-every-stack-is-shared.md)).
- **Test.** `fftws_own_threads_run_a_plan_with_two_parallel_levels` in `tests/tests/libraries.rs`.
