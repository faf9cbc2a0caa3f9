# A command that the program has put in the background is killed by a restart, and its file stays half written

- **Found by** an independent test of `restart`.
- **Showed as** the title says. After `system("... > archive &")` and a checkpoint, another machine was killed. The archive kept only its first half, with status 0.
- **Cause.** `Surroundings::capture` in crates/preload/src/process/checkpoint/surroundings.rs looks only for the worker's own children. The shell has exited, so the command is an orphan that a process of lockclock's has adopted. The checkpoint drops the record "ran another program". `Drop for Local` in crates/cli/src/launch/nodes/local.rs then kills all descendants at the restart.
- **Fix.** A process that a node has adopted puts a checkpoint off, as a child does. So a failure while it runs stops the job with the reason, and a daemon that never ends keeps the job from having checkpoints.
- **Test.** `a_command_in_the_background_puts_checkpoints_off` in `tests/tests/revival.rs`.
