# A thread stayed in a floating-point mode that it had put back

- **Found by** an independent test of OpenMP.
- **Showed as** tiny numbers flushed to zero in later regions.
- **Cause.** Thread 0 ran a member's last instructions for it, and took `ldmxcsr` for one that it could run.
- **Fix.** Each thread makes its own update. [Entry 740](../740-openmp-without-guesses.md) has the cost.
- **Test.** `each_thread_makes_its_own_last_update` in `tests/tests/openmp.rs`.
