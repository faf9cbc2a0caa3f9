# The command hangs on a helper that has inherited the input and never reads it

- **Found by** an independent test of the fixes to the command.
- **Showed as** a command that did not return, over ssh or under `restart`, for as long as a server or monitor that the program had started lived. Under `restart` the last output was held back too.
- **Cause.** The [wait for a child that needs the input](launch-child_that_outlives_the_program_finds_a_false_end_of_its_input.md) had no bound, and took every holder of the pipe for a reader.
- **Fix.** If within 10 s no child has taken a byte or waited in a read, the command says so and returns. A process is left that holds the pipe open, so that no child finds a false end. It costs those 10 s, and a child that begins later waits for ever for the rest of its input. Once any child has read, the wait has no bound, as before.
- **Test.** `a_child_that_does_not_read_the_input_is_left_and_finds_no_false_end` in `tests/tests/command/remote.rs`.
