# A batch script that a step had submitted waited for that step's machines

- **Found by** an independent test of the operator's tools.
- **Showed as** a failure after a minute.
- **Cause.** `sbatch` passes the step's variables on.
- **Fix.** They are not believed if the task's parent is Slurm's process for a batch script.
- **Test.** `a_batch_script_that_a_step_has_submitted_is_no_part_of_that_step` in `tests/tests/command/slurm.rs`.
