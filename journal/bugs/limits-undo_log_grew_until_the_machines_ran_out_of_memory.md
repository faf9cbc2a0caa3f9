# The undo log grew until the machines ran out of memory

- **Found by** a model that tested the limits.
- **Showed as** status 137, for a program with no data that made one scratch file after another while checkpoints were put off.
- **Cause.** Only a commit emptied the log.
- **Fix.** It has an [allowance](../3461-an-allowance-for-the-log-and-for-output.md), beyond which the job is barred and the log is dropped.
- **Test.** `privileged/limits/2_undo_log_of_a_job_with_an_open_pipe_grows_until_its_machines_run_out_of_memory`, `a_job_whose_log_has_been_dropped_stops_at_a_failure` and the two after it, and the planted bugs `LogHasNoBound` and `LogDroppedUnbarred`.
