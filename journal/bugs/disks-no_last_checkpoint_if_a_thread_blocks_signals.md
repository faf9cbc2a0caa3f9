# No last checkpoint was taken if a thread blocked signals

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** "stopped at checkpoint 0" at every stop by a scheduler.
- **Cause.** The thread's own SIGTERM stayed pending, which puts a checkpoint off.
- **Fix.** A pending SIGTERM from outside is taken off the queue and passed to the warden, whatever the mask.
- **Test.** `a_thread_that_blocks_signals_is_saved_with_a_schedulers_sigterm_pending` in `tests/tests/disk/checkpoints.rs`.
