# A handler saw a frozen counter during a join

- **Found by** an independent test of ordered stores.
- **Showed as** a watchdog that ended a healthy job.
- **Cause.** A worker serves no interrupt during a call, so the handler's copy was never refreshed.
- **Fix.** A join of the program's is given up before a handler runs, which can delay that by 10 ms, and is made again afterwards. A wait on a condition variable is adjourned to ask for the news. Other waits are not: see `tests/known_bugs/memory`.
- **Test.** `a_handler_sees_new_values_during_a_join` and the next in `tests/tests/threads/atomics.rs`.
