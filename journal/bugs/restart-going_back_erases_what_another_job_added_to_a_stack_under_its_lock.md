# Going back erases what another job has added to a stack under that file's lock

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Two jobs added 1 and 100 to a stack under `flock`. The first went back, and the stack had 1.
- **Cause.** The log had only the old bytes, so nothing could ask whether the file was still as the job had left it.
- **Fix.** The log has each burst of the job's writes, with its ranges and the file's time before and after. A later time, or other bytes outside those ranges, stop the job with its files as they are. Going back holds the locks under which the job has written ([1700](../1700-whose-bytes.md)).
- **Test.** `tests/privileged/restart/1_going_back_erases_what_another_job_added_to_a_stack_under_its_lock`. `nor_is_a_change_between_two_of_the_jobs` and `going_back_waits_for_a_program_that_has_read_under_the_jobs_lock` in `tests/tests/revival/shared_files.rs`.
