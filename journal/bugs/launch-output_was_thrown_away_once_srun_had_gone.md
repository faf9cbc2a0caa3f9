# Output was thrown away once the machine of a batch script had crashed

- **Found by** an independent test of `restart` under Slurm.
- **Showed as** a report with status 0, no more output, and no checkpoint to resume from.
- **Cause.** `slurmstepd` goes on taking bytes when its connection to `srun` has ended, and that end counted as delivery. A machine that looked for the connection only afterwards found none, and waited for nothing.
- **Fix.** Each warden finds the connection at its start. Once it has ended, the job stops at a checkpoint that keeps the output, or with 70 if it has no `--data` ([1760](../1760-what-counts-as-shown.md)).
- **Test.** `tests/privileged/launch/1_output_is_thrown_away_once_the_machine_of_a_batch_script_has_crashed`.
