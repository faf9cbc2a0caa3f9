# A job with a mapped file could not be resumed from a backup

- **Found by** an independent test of `--resume`.
- **Showed as** status 70 at every `--resume`, after the job's folder had been restored by `cp -a`.
- **Cause.** A writable mapping insisted on its file's inode and handle.
- **Fix.** A job that resumes takes a file of the same name, length and time. The worker that has it open tells the wardens, and the mapping is tied to it as to a copy that going back has made.
- **Test.** `a_mapped_file_may_come_from_a_backup_that_has_its_time` in `tests/tests/revival.rs`.
