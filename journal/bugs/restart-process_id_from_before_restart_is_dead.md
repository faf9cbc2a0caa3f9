# A process id from before a restart was dead

- **Found by** an independent test of restarts.
- **Showed as** a child's `kill` that failed, in a job that ended with 0.
- **Cause.** `getpid` keeps its first value, and no process had that any more.
- **Fix.** `main` gets that id again where the kernel allows it. Without `CAP_CHECKPOINT_RESTORE` the bug is open ([1610](../1610-a-process-id-after-going-back.md)).
- **Test.** `tests/tests/revival/given_id.rs`.
