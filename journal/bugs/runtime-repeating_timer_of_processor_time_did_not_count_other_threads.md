# A repeating timer of processor time did not count the other threads

- **Showed as** an `ITIMER_PROF` that never fired while `main` waited in a join.
- **Cause.** The kernel counts one process, and the others' time was charged only to a timer that `main` had set to fire once.
- **Fix.** Both interval timers run in `main`'s process, whoever sets them, and are always charged. `timer_create` on the program's clock is outside the scope, and stops a program with threads.
- **Test.** `a_limit_on_processor_time_counts_the_other_threads` in `tests/tests/threads/signals.rs`.
