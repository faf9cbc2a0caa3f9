# On NFS, a machine that woke after a restart sent an old model over the new

- **Found by** an independent test of files on shared file systems.
- **Showed as** lost data, with status 0.
- **Cause.** A write that had returned was still in the cache of a machine that froze, and no lease could withdraw it.
- **Fix.** Under `restart`, a write to such a file system is sent to the server before its call returns (`restart/write_through.rs`). That costs a round trip to the server for each.
- **Test.** `tests/privileged/restart/1_on_nfs_a_machine_that_wakes_after_a_restart_flushes_an_old_model_over_the_new`.
