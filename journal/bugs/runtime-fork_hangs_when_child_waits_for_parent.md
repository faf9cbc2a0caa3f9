# `fork` never returned if the child waited for its parent before `exec`

- **Found by** an independent test of threads programs.
- **Showed as** a silent hang.
- **Cause.** The parent serves the child's pages until `exec`, and only some waits of the child's were refused.
- **Fix.** A child that is found asleep after ten silent seconds stops the job with the reason.
- **Test.** `a_child_that_waits_for_its_parent_before_exec_stops_the_job` in `tests/tests/threads/one_process.rs`.
