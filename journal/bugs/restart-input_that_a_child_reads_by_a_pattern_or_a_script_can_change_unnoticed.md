# An input that a child reads by a pattern or a script can change unnoticed

- **Found by** an independent test of going back.
- **Showed as** the next job's answer, with status 0.
- **Cause.** Only the words of a command counted as its inputs.
- **Fix.** The command is followed, and the kernel says what has been read ([1982](../1982-where-a-command-leads.md)). A name that a child computes is still missed.
- **Test.** `so_must_one_that_a_child_has_read_by_a_pattern_a_script_or_a_long_command` in `tests/tests/revival/childrens_inputs.rs`.
