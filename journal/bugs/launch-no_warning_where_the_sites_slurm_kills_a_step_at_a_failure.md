# There was no warning where the site's Slurm kills a step at a failure

- **Found by** an independent test of the operator's tools.
- **Showed as** a job under `restart` that ended with one machine.
- **Cause.** Only `srun`'s options and variables were read.
- **Fix.** `KillOnBadExit` is read from `scontrol show config` too. `WaitTime` is not.
- **Test.** `a_site_that_kills_a_step_at_a_failure_is_warned_of` in `tests/tests/command/refusals.rs`.
