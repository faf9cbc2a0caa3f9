# The command did not return while a background child lived

- **Found by** an independent test of the fixes of files and output.
- **Showed as** a wait with no limit. It came with sparing the children.
- **Cause.** The launcher read the job's output to its end.
- **Fix.** After a second it leaves a `cat` behind for each stream, and returns. Over ssh and under `restart` it still waits, as ssh itself would.
- **Test.** `the_command_returns_while_a_child_lives_and_its_output_still_comes` in `tests/tests/threads/endings.rs`.
