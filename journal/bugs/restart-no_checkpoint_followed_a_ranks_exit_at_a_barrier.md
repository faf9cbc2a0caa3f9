# No checkpoint followed a rank's exit at a barrier

- **Found by** an independent test of `restart`.
- **Showed as** checkpoints that were put off for good.
- **Cause.** Such a rank never told its warden that it was leaving.
- **Fix.** It does at `lockclock_barrier`, unless it has a lock. An arrival at a `pthread_barrier_t` still counts, and no checkpoint could hold it. That has a case.
- **Test.** `checkpoints_go_on_after_a_rank_has_exited_at_the_barrier` in `tests/tests/restart.rs`.
