# An ordered loop with a reduction deadlocked

- **Found by** an independent test of OpenMP.
- **Showed as** a report of a deadlock, if one thread came late from a `nowait` loop.
- **Cause.** The late thread seemed to poll for a deferred update, and went to the barrier to object, while others waited for its turn.
- **Fix.** Each thread makes its own update. [Entry 740](../740-openmp-without-guesses.md) has the cost.
- **Test.** `each_thread_makes_its_own_last_update` in `tests/tests/openmp.rs`.
