# Files that were written after a child had run were lost with their machine, without a word

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** status 0, and a result that lacked its beginning.
- **Cause.** After something irreversible the recorder noted no more names, from which the list of written files is made.
- **Fix.** Names are still noted.
- **Test.** `so_is_one_that_was_written_after_a_child_had_run` in `tests/tests/disk/checkpoints.rs`.
