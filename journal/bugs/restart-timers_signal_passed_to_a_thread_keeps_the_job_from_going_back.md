# A timer's signal that was passed to another thread kept the job from going back

- **Found by** an independent test of this release's fixes.
- **Showed as** status 70 after a machine's death, "the program signalled another program", though it had not.
- **Cause.** `Sent::deliver` queues such a signal under the calling thread's number, and `effects::is_own` knew only the process's.
- **Fix.** It knows the calling thread's too.
- **Test.** `a_signal_that_is_passed_between_threads_is_gone_back_over` in `tests/tests/restart.rs`.
