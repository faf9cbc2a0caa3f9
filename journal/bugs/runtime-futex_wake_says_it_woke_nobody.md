# A futex wake returns 0 although it woke a thread

- **Found by** an independent test of threads programs.
- **Showed as** the title says. A thread sleeps on a futex, and `main` wakes it up to 20 times. The control has no sleeper.
- **Cause.** `wake` in `crates/preload/src/atomics/futex.rs` always returns 0.
- **Fix.** Waiters are counted in a table of the job's ([831](../831-signals-flags-and-futexes.md)).
- **Test.** `a_futex_wake_counts_whom_it_has_woken` in `tests/tests/threads/libcs_state.rs`.
