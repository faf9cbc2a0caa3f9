# With `--data`, SIGTERM did not end a job that waited for the network

- **Found by** an independent test of stopping and resuming.
- **Showed as** commands that stayed for ten minutes.
- **Cause.** They asked for a last checkpoint for ever.
- **Fix.** A command ends with 143 if the program then stays absent for 20 s, as it does without `--data`.
- **Test.** `sigterm_ends_such_a_job_while_it_waits_out_an_outage` in `tests/tests/command/answered_signals.rs`.
