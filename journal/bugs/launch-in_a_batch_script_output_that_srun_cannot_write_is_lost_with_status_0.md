# In a batch script, output that `srun` cannot write is dropped without a word, and the status is 0

- **Found by** a model that tried to break a new fix.
- **Showed as** lost data: see the case for its trigger.
- **Cause.** `start` in crates/launch/src/allocation/parent.rs lets `srun` inherit standard output. `srun` ignores an error in writing that, and drops all that follows.
- **Fix.** The command copies `srun`'s output. At a failure it says why, ends the step, and exits with 141.
- **Test.** `tests/privileged/launch/1_in_a_batch_script_output_that_srun_cannot_write_is_lost_with_status_0`.
