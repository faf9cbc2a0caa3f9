# The program's children were killed when it ended

- **Found by** an independent test of files and output.
- **Showed as** an empty file from a `popen` filter, and a background command that never finished, with status 0.
- **Cause.** Nodes and the launcher killed all their descendants at any end.
- **Fix.** When the program has ended by itself they are spared. What they print later [is still shown](files-job_never_ends_while_a_background_child_lives.md).
- **Test.** `a_child_finishes_after_the_program_has_ended` in `tests/tests/threads/endings.rs`.
