# A timer's signal overtakes the stores of the thread that set it

- **Found by** an independent test of signals in threads programs.
- **Showed as** a handler in another thread that read the value from before a store, where the thread that had stored it and set the alarm had little of a busy core.
- **Cause.** To set a timer showed no stores. A thread that computes shows them by its processor time, but its blocked signal is passed on by the clock.
- **Fix.** `alarm`, `setitimer` and `timer_settime` show the stores first, as other system calls do, except in a handler. So each costs a showing if there are stores to show.
- **Test.** `a_thread_that_is_given_a_timers_signal_sees_what_was_stored_before_that_was_set` in `tests/tests/threads/signals.rs`.
