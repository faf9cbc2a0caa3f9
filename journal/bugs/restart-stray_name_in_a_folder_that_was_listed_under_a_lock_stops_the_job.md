# A stray name in a folder that was listed under a lock stops the job

- **Found by** an independent test of going back.
- **Showed as** status 70 at the next failure, after a log had appeared there.
- **Cause.** Any name that had come since the checkpoint passed for a rival's mark.
- **Fix.** The warden logs the names that come or go while the job still has the lock. A later one cannot be told from a mark, and still stops the job.
- **Test.** `so_it_does_if_a_name_has_come_while_it_still_had_the_lock` in `tests/tests/revival/file_locks.rs`.
