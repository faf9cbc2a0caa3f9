# A job that outlived a hangup dropped its output, and ended with 0

- **Found by** an independent test of the passing on of signals.
- **Showed as** no output, no word and status 0 under `nohup`.
- **Cause.** Output was dropped after any signal that asks for an end, and nothing remembered the loss.
- **Fix.** An ignored SIGHUP excuses nothing. A job that has dropped output says so, and ends with 141 in place of 0.
- **Test.** `a_job_that_outlives_the_reader_of_its_output_does_not_end_with_0` in `tests/tests/command/ending_signals.rs`.
