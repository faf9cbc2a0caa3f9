# One failed `scontrol` on one machine fails the job, and blames the user

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `scontrol` in `crates/launch/src/slurm.rs` turns a failure into `None`, so `cluster.rs` gives that machine no racks, and racks are hashed into the job's identity (`setting.rs`). A failed `show node` falls back in the same way, which changes the names and so the port. The line is repeated because `crates/warden/src/warden.rs` takes `mismatch` at each beat.
- **Fix.** A question that times out is asked again, and in an allocation the command asks once for all machines.
- **Cost.** None, unless the controller is busy.
- **Test.** `tests/privileged/launch/2_one_failed_scontrol_on_one_machine_fails_the_job`.
