# A timer that another thread had called off still fired

- **Found by** an independent test of threads programs.
- **Showed as** a watchdog that ended a healthy job.
- **Cause.** Each call acted on the caller's own process.
- **Fix.** Whoever sets the interval timer takes it from the thread that had it. A call on a timer of `timer_create` is made in its maker's process.
- **Test.** `any_thread_can_read_or_call_off_a_timer` in `tests/tests/threads/one_process.rs`.
