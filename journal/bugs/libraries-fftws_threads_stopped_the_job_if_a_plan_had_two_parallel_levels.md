# FFTW's threads stopped the job if a plan had two parallel levels

- **Found by** an independent test of installed libraries.
- **Showed as** status 70, for using another thread's stack.
- **Cause.** A worker of FFTW's pool hands a loop on its own stack to one that it has not created.
- **Fix.** The first such thread to touch a stack shares it ([2161](../2161-strangers-stacks.md)). Under `continue` the job still stops.
- **Test.** `fftws_own_threads_run_a_plan_with_two_parallel_levels` in `tests/tests/libraries.rs`, and `tests/tests/threads/stacks.rs`.
