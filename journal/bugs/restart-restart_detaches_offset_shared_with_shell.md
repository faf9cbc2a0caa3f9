# The shell overwrote the job's results after a restart

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** a last line written over earlier ones in descriptor 3.
- **Cause.** A revived worker opened the file again by name.
- **Fix.** It takes the descriptor that it inherits, and sets its offset.
- **Test.** `ranks_and_the_shell_still_share_the_offset_of_an_inherited_file` in `tests/tests/restart.rs`.
