# A checkpoint after Ctrl-C made every `--resume` die of that interrupt

- **Found by** an independent test of stopping and resuming.
- **Showed as** a Python job that, resumed, only finished its `KeyboardInterrupt`.
- **Cause.** Checkpoints went on while the program answered the signal, and each replaced the one before.
- **Fix.** With `--data`, none is taken for an hour after the first SIGINT, or for ten minutes after the first SIGHUP, while the job could go back to the last. [1961](../1961-the-checkpoint-from-before-a-signal.md) has replaced that.
- **Test.** `a_job_is_resumed_from_before_the_ctrl_c_that_it_has_answered` in `tests/tests/command/ending_signals.rs`.
