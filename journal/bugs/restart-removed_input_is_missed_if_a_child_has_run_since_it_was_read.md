# A removed input was missed if a child had run since it was read

- **Found by** an independent test of `restart`.
- **Showed as** the program's default in place of its parameters, with status 0.
- **Cause.** Any removal was put down to the child.
- **Fix.** Only what is [gone when the child has ended](../1361-showing-the-past.md) is.
- **Test.** `an_input_that_was_still_there_when_a_child_had_ended_is_missed` in `tests/tests/revival/looks.rs`.
