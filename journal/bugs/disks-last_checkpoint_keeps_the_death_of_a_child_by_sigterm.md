# The last checkpoint kept a child's death by the scheduler's SIGTERM

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a resumed job that ended with 0 without the child's work.
- **Cause.** The worker was shielded from the signal and its child was not, so the program had seen a failure when it was saved.
- **Fix.** A worker refuses to be saved if a child that it had when the signal came has failed, or one died of SIGTERM within 2 s before. The job stops at the checkpoint before.
- **Test.** `the_death_of_a_child_by_the_schedulers_sigterm_is_not_saved` in `tests/tests/disk/checkpoints.rs`.
