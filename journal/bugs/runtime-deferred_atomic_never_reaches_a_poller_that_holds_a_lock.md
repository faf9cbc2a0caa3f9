# A thread that held a lock polled for ever for an update

- **Found by** an independent test of OpenMP.
- **Showed as** a silent hang.
- **Cause.** The update was left to thread 0, and a poller could not object while it held a lock or was in an inner region.
- **Fix.** Each thread makes its own update. [Entry 740](../740-openmp-without-guesses.md) has the cost.
- **Test.** `each_thread_makes_its_own_last_update` in `tests/tests/openmp.rs`.
