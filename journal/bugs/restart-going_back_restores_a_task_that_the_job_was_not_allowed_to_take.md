# Going back restores a task that the job was not allowed to take

- **Found by** a test of queues, whose tasks were another user's by mistake.
- **Showed as** tasks that a rival got twice.
- **Cause.** The records of a call that had failed with `EACCES` or `EPERM` stayed in the log, so a rival's later removal passed for the job's.
- **Fix.** They are withdrawn.
- **Test.** `a_task_that_the_job_was_not_allowed_to_take_does_not_come_back` in `tests/tests/revival/queues.rs`.
