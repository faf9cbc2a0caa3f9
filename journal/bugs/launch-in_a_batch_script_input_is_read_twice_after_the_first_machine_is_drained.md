# In a batch script, input that a job has read comes again to the next command, if its first machine was drained

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** Only the first task has the command's input, and it moves the offset by `stdin::leave_rest` at its own end. `report_use` in crates/warden/src/input.rs tells nobody unless `main` runs on the founder.
- **Fix.** The task of `main`'s machine reports how much was read, and the command moves on in its input.
- **Test.** `tests/privileged/launch/2_in_a_batch_script_input_is_read_twice_after_the_first_machine_is_drained`.
