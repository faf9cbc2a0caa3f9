# A watchdog's handler sees a frozen counter while its thread waits at a barrier

- **Found by** an independent test of ordered stores.
- **Showed as** the title says. A `SIGALRM` handler found the same count of progress twice while `main` was at a barrier or in a restarted `read`, and ended a healthy job.
- **Cause.** A worker that waited served no interrupt, so its pages were not refreshed until the wait ended.
- **Fix.** A handler takes interrupts, and adjourns its thread's wait to serve them ([910](../910-waits-that-are-adjourned.md)).
- **Test.** `a_timers_handler_sees_and_is_seen_in_every_wait` in `tests/tests/threads/signals.rs`.
