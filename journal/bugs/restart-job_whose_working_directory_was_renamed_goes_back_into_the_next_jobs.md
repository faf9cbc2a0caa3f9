# A job whose working directory had been renamed went back into the next job's

- **Found by** an independent test of `restart`.
- **Showed as** the next job's answer with status 0, and that job's result overwritten.
- **Cause.** The checkpoint and the log know a directory only by its name.
- **Fix.** The log has the inode of each worker's working directory, and going back stops before it changes anything if another has that name. Inodes are compared only on the machine that saw them, and not by `--resume`, which may be from a backup.
- **Test.** `a_job_does_not_go_back_into_the_next_jobs_directory` in `tests/tests/restart.rs`.
