# A last `critical` stopped the job on the thread's own data

- **Found by** an independent test of OpenMP.
- **Showed as** status 70, and a false complaint about another thread's data.
- **Cause.** Thread 0 ran that `critical`, and followed a pointer that nothing had seen.
- **Fix.** Each thread makes its own update. [Entry 740](../740-openmp-without-guesses.md) has the cost.
- **Test.** `each_thread_makes_its_own_last_update` in `tests/tests/openmp.rs`.
