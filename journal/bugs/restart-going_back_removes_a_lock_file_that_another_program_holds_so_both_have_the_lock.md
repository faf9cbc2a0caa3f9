# Going back removes a lock file on which another program has the lock, so both are in the section at once

- **Found by** an independent test of `restart`.
- **Showed as** the title says. Going back removed a lock file that the job had made and that a rival now held. The job made another, and both were in the section.
- **Cause.** Any file under a name that had been free was removed, whoever had it open or locked.
- **Fix.** Such a file stays, empty, if another program has it locked or open for writing. If the job had made it with `O_EXCL`, the job stops ([1700](../1700-whose-bytes.md)).
- **Test.** `tests/privileged/restart/1_going_back_removes_a_lock_file_that_another_program_holds_so_both_have_the_lock`. `a_file_that_the_job_must_be_the_first_to_make_is_not_removed_from_under_a_writer` in `tests/tests/revival/shared_files.rs`.
