# After a handled SIGHUP or SIGINT, SIGTERM took no last checkpoint

- **Found by** an independent test of stopping and resuming.
- **Showed as** a job that stopped at the checkpoint from before the first signal.
- **Cause.** Checkpoints were put off for ten minutes or an hour, in case the program was ending.
- **Fix.** They go on, and the one from before the signal is kept beside them ([1961](../1961-the-checkpoint-from-before-a-signal.md)).
- **Test.** `sigterm_takes_its_checkpoint_after_a_hangup_that_the_program_has_outlived` in `tests/tests/command/answered_signals.rs`.
