# On a shared FUSE file system, traces from before the checkpoint die with their machine

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A trace from before the checkpoint was zeroes after its machine had lost its power, with status 0.
- **Cause.** Without `--data`, a checkpoint flushed only the kinds of file system that are known to be shared.
- **Fix.** It flushes all but those that are known to be local.
- **Test.** `tests/privileged/restart/2_on_a_shared_fuse_file_system_traces_from_before_the_checkpoint_die_with_their_machine`.
