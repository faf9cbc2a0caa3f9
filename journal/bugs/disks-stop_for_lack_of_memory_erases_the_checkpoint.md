# A stop for lack of memory erased the checkpoint

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a `--resume` that only repeated the error.
- **Cause.** Every ending but a SIGTERM was committed as the program's end.
- **Fix.** Only an exit with 0 removes the last checkpoint. A stop by lockclock or a signal commits nothing. The program's own failure is committed with its output, and keeps the checkpoint before as its `fallback`.
- **Test.** `so_does_a_stop_for_lack_of_memory`, `so_does_the_programs_own_failure` and `a_signal_that_kills_a_worker_leaves_the_checkpoint` in `tests/tests/disk/checkpoints.rs`.
