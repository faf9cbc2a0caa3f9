# A signal that `main` blocks between OpenMP regions is handled with old data

- **Found by** an independent test of signals in threads programs.
- **Showed as** a handler, in an idle thread, that read what was there at the last region, and not what `main` had stored before it set the alarm.
- **Cause.** Since [910](../910-waits-that-are-adjourned.md) an idle thread takes such a signal. But between regions `main` is single: it neither orders nor publishes its stores.
- **Fix.** No signal is offered round while `main` is single. It ceases to be so, and publishes, when it is found computing or waiting with a handled signal blocked ([980](../980-what-a-handler-may-interrupt.md)).
- **Test.** `an_idle_threads_handler_sees_what_main_has_stored_since_the_last_region` in `tests/tests/openmp.rs`.
