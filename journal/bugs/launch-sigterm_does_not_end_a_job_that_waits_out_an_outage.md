# SIGTERM did not end a job that waited out an outage

- **Found by** an independent test of the passing on of signals.
- **Showed as** a command that stayed for ten minutes.
- **Cause.** Between two incarnations the program still counted as running, so the signal was only kept for it.
- **Fix.** Wardens say when the program is absent. If it stays so for 20 s after SIGTERM or SIGINT, the command ends.
- **Test.** `sigterm_ends_a_job_that_waits_out_an_outage` in `tests/tests/command/ending_signals.rs`.
