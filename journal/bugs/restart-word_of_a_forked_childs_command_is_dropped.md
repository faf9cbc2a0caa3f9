# A word of a forked child's command is dropped

- **Found by** a reading of the code.
- **Showed as** an input that went unchecked, if an argument of 4 KB or more named it.
- **Cause.** Such an argument was not sent, and a failed read of any passed for an empty one.
- **Fix.** Words are sent in parts, and a failed read stops the job.
- **Test.** `so_must_one_that_a_child_has_read_by_a_pattern_a_script_or_a_long_command` in `tests/tests/revival/childrens_inputs.rs`. No test makes the read fail.
