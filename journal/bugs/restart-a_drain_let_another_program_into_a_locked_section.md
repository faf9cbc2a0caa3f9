# A drain let another program into a section under a file's lock

- **Found by** a model that tested changes of machines.
- **Showed as** another program's line within the job's record, with status 0, after a drain, a rejoin or a loss.
- **Cause.** A change kills every worker, which frees its locks, and a file that was open for appending was allowed to grow even if it was locked.
- **Fix.** A change waits for such locks ([3360](../3360-changes-wait-for-locks-on-files.md)). After a loss, the job stops if a file whose end it had written and locked has grown.
- **Test.** `tests/tests/fleet/open_files.rs`.
- **Cost.** A drain takes four more checkpoints if a lock is held for good, and waits for as long as one is contended.
