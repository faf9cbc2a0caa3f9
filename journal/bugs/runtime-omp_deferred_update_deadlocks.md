# A poller and a sleeper deadlocked over a deferred update

- **Found by** an independent test of OpenMP.
- **Showed as** a report of a deadlock.
- **Cause.** The poller objected at the barrier, which also needed the thread that it was to wake.
- **Fix.** Each thread makes its own update. [Entry 740](../740-openmp-without-guesses.md) has the cost.
- **Test.** `each_thread_makes_its_own_last_update` in `tests/tests/openmp.rs`.
