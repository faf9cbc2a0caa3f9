# The command never exited while a lost machine's disk hung

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a job that had ended, and a `lockclock run` that stayed until the disk was thawed.
- **Cause.** It waited without limit for a killed process that was in an uninterruptible write.
- **Fix.** It waits 5 s for such a process, kills what is below it, names it, and goes on. A warden still waits for its own workers, since another incarnation is to have their files.
- **Test.** `tests/privileged/disks/2_command_never_exits_while_a_lost_machines_disk_hangs`, which needs a loop device.
