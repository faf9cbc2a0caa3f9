# No checkpoint followed a rank's exit at a `pthread_barrier_t`

- **Found by** an earlier check of going back, which left a case in `tests/known_bugs`.
- **Showed as** checkpoints that were put off for good.
- **Cause.** Its arrival counts, and no checkpoint can hold that. So it never told its warden that it left.
- **Fix.** It does, and counts its pass in advance. A checkpoint is put off only while a rank waits at that barrier, or its passes do not add up (`restart/cut.rs`).
- **Test.** `checkpoints_wait_only_until_the_arrival_of_a_rank_that_has_exited_is_used` in `tests/tests/restart.rs`.
