# A batch job hung if SIGTERM came during an ordinary checkpoint

- **Found by** an independent test of the fixes to `--data`.
- **Showed as** a step that never stopped, and took no last checkpoint.
- **Cause.** That checkpoint's output was kept for `--resume`. Later output waited for it to be shown, and the last checkpoint waited for that.
- **Fix.** Output passes from the order to pause or finish until the next commit.
- **Test.** `a_last_checkpoint_is_taken_though_the_output_of_the_one_before_is_kept_back` in `tests/tests/disk/checkpoints.rs`.
