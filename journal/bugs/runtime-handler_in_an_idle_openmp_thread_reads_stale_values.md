# The handler of a signal that is sent to an idle OpenMP thread loads old values

- **Found by** an independent test of signals in threads programs.
- **Showed as** stale loads, even of atomics, after a `pthread_kill` between regions.
- **Cause.** `main` took it that no other thread could run the program, so the signal published nothing.
- **Fix.** A signal to another thread ends that state for good, and so does a timer that another thread sets ([980](../980-what-a-handler-may-interrupt.md)).
- **Test.** `an_idle_threads_handler_sees_what_main_has_stored_since_the_last_region` in `tests/tests/openmp.rs`.
