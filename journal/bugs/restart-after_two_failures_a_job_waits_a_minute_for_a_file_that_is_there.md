# After two failures a job waits a minute for a file that is there

- **Found by** the random test of jobs that share files.
- **Showed as** a job that polled a file in vain for over 60 s, and said that it had yet to look again at another.
- **Cause.** The look at the first file was owed from the second run, which had been shown an old answer, and the other from the first run. The moment shown stayed at that repeated answer.
- **Fix.** Each turn is taken from the first run that made the look: [1780](../1780-the-first-run-keeps-its-turns.md).
- **Test.** `tests/privileged/restart/2_after_two_failures_a_job_waits_a_minute_for_a_file_that_is_there`, and two tests in `crates/protocol/src/restart/past.rs`.
