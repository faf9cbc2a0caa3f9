# `--report /dev/stderr` erased the job's log

- **Found by** an independent test of the command.
- **Showed as** a log that had only the report, with status 0.
- **Cause.** The link led to a plain file, which was emptied at the start and again at the end.
- **Fix.** If the path leads to the file of the command's output or errors, the report is written to that stream.
- **Test.** `a_report_to_the_commands_own_stream_follows_what_that_has` in `tests/tests/command/reports.rs`.
