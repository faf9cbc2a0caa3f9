# An alarm that `main` had blocked died with the thread that last set it

- **Found by** an independent test of failures.
- **Showed as** a `sigwait` without end, under `continue`.
- **Cause.** The timer was only in its setter's process.
- **Fix.** That tells `main`'s process of each setting, which goes on with the timer when the setter has gone.
- **Test.** `an_alarm_that_main_has_blocked_outlives_the_thread_that_has_set_it` in `tests/tests/threads/signals.rs`.
