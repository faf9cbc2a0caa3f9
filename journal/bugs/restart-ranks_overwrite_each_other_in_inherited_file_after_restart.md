# Ranks overwrote each other in an inherited file after a restart

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** 4 of 9 lines missing from `3>log`.
- **Cause.** Each revived rank opened the file again, and so had an offset of its own.
- **Fix.** A worker that the same command starts again takes the descriptor that it inherits, and sets its offset.
- **Test.** `ranks_and_the_shell_still_share_the_offset_of_an_inherited_file` in `tests/tests/restart.rs`.
