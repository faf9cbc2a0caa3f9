# SIGTERM kills a command in the background, the last checkpoint is taken after it, and `--resume` never runs it again

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** the title says. The program has a snapshot compressed or copied by `system("... &")`. SIGTERM reaches every process, as Slurm's does, while that runs. The job is resumed. - **Seen:** "stopped at checkpoint 1"; the resumed job exits with 0, and the archive has half of the snapshot. Nothing is said.
- **Cause.** Only a worker's own `wait4` notes a child's death by the signal (`preload/src/restart/termination.rs`). An orphan is reaped by its node, which drops its status, and then `has_orphans` in `cli/src/launch/restart/nodes.rs` finds nothing in the way. By the code, the same holds for the children of a program that ignores `SIGCHLD`.
- **Fix.** A node tells its warden of each orphan that has failed, and the warden refuses the checkpoint as for any child.
- **Test.** `nor_is_that_of_an_orphan_or_of_a_thread_that_has_ended_since` in `tests/tests/disk/checkpoints.rs`.
