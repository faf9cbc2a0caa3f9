# On a shared FUSE file system, writes from before a checkpoint died with their machine

- **Found by** an independent test of files on shared file systems.
- **Showed as** lost data: a trace was zeroes, with status 0.
- **Cause.** A checkpoint synced only the kinds of file system that are listed as shared, and the trace was still in its machine's cache.
- **Fix.** Under `restart`, a write to such a file system is sent to the server before its call returns (`restart/write_through.rs`). That costs a round trip to the server for each.
- **Test.** `tests/privileged/restart/2_on_a_shared_fuse_file_system_traces_from_before_the_checkpoint_die_with_their_machine`.
