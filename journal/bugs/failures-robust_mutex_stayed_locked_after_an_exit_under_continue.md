# Under `continue`, a robust mutex stayed locked if its rank exited after an atomic

- **Found by** an independent test of sections and failures.
- **Showed as** a job that was stopped as deadlocked.
- **Cause.** The rank's node kept all locks of a worker with a cut section, and the exit marked none.
- **Fix.** The exit marks and unlocks them, but not [with `--data`](../2020-the-rest-of-a-cut-section.md).
- **Test.** `its_exit_saves_the_rest_and_the_next_holder_of_a_robust_mutex_is_told` in `tests/tests/faults/cuts.rs`.
