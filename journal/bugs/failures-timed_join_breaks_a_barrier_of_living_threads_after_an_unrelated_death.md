# After an unrelated death, one timed join of 50 ms breaks a barrier of living threads for good

- **Found by** an independent test of the five promises.
- **Showed as** the title says. Under `continue`, a thread dies and is joined. Only then `main` sets up a barrier for itself and two new threads, which passes four times. In step 5 `main` first calls `pthread_timedjoin_np` on a member with a limit of 50 ms, as a watchdog does. The two others pass the barrier without `main` at once. From then on every wait gives `EOWNERDEAD`, and `main` is a step behind. In the control nobody dies. The status is 0.
- **Cause.** `await_end` in `crates/preload/src/threads/join.rs` now tells the registry of a timed join as a plain `Join`. `complete_barriers` in `crates/protocol/src/registry/barriers.rs` counts that in `blocked()`, and with `deaths > 0` breaks `suspects()` at once, even those whose suspicion is 0. `note_lack` then makes it fail in every later phase.
- **Fix.** The registry is told that the join has a deadline, and counts it as it does a sleeper: only a barrier with members that have never come is given up, and only after all have been blocked for five seconds of one phase. Under `continue` a timed join costs one more question.
- **Test.** `a_members_timed_join_does_not_break_a_barrier_of_the_living` in `tests/tests/threads/failures.rs`.
