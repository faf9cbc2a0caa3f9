# A machine with another build left folders that `--resume` refused

- **Found by** an independent test of disks.
- **Showed as** "--data holds a job that had another program", after the right build had been installed.
- **Cause.** Each warden labelled its folder with its own builds, and compared those with nobody's.
- **Fix.** Each member reports a hash of them when it inspects, which is before any writes. If two differ, the job stops and names both machines. Writing the job's label everywhere would have let the wrong build run.
- **Test.** `tests/privileged/disks/3_machine_with_another_build_makes_the_checkpoint_unresumable`.
