# `--resume` was refused if the job's own child had updated an input

- **Found by** an independent test of `--resume`.
- **Showed as** "model has changed since the program read it", though nobody had touched it since the stop. 0.3.1 compared no inputs.
- **Cause.** A source was dropped only if the program itself had written it.
- **Fix.** A warden looks at what the arguments name when a worker begins its first child, and again when it has reaped its last. What has changed in between is taken as it is then. A user's edit during a child's life is missed, and the job goes on as the running program would have.
  The first fix excused every change in an interval that had a child, and an independent test of it got an old answer beside a child that did nothing.
- **Test.** `the_jobs_own_child_may_have_changed_an_input` in `tests/tests/disk/premises.rs`.
- **Also.** With `--rerun-children`, a child that was never seen to end excused every later edit. No change after the checkpoint is put down to a child now. `tests/privileged/disks` has that case.
