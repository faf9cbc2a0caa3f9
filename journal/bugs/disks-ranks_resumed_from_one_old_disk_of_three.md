# Ranks resumed from one old disk of three

- **Found by** a model that tested the disks.
- **Showed as** a saved counter that went 1, 2, 2.
- **Cause.** Bad disks were counted only among the members of the last known view. A later run has all machines again.
- **Fix.** `Census::check_outsiders` counts them among all machines too.
- **Test.** `one_old_disk_is_not_trusted_though_its_run_had_lost_a_machine`, with the planted bug `DisksOutsideTheViewUncounted`.
- **Cost.** A job of three that has lost a machine with its disk, and then loses another disk, needs `--repair`.
