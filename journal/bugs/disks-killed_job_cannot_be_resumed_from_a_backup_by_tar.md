# A job that was killed cannot be resumed from a backup by `tar`

- **Found by** an independent test of `--resume`.
- **Showed as** status 70, and the words that another program had written to the job's file.
- **Cause.** A file that had been written since the checkpoint was known only by its inode, or by its time to the nanosecond.
- **Fix.** A time counts as far as a copy keeps it, and at `--resume` a burst without an end is found by its file's name.
- **Test.** `a_job_that_was_killed_is_resumed_from_a_backup_by_tar` in `tests/tests/disk/premises.rs`.
