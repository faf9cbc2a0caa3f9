# A child that stopped itself before its `exec` hung the job

- **Found by** an independent test of children.
- **Showed as** a job that never ended.
- **Cause.** The parent, which stays in `fork`, looked only for a child that slept.
- **Fix.** The job stops with the reason for a stopped child too.
- **Test.** `a_child_that_stops_itself_before_its_exec_stops_the_job` in `tests/tests/command/ending_signals.rs`.
