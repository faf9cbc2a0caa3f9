# An inherited terminal or here-string put checkpoints off for good

- **Found by** an independent test of `restart`.
- **Showed as** a warning, and no checkpoint.
- **Cause.** Neither can be opened again by name.
- **Fix.** A copy keeps what it has itself inherited there, as it does for a pipe. A here-string must be unused.
- **Test.** `an_inherited_terminal_or_here_string_puts_no_checkpoint_off` in `tests/tests/restart.rs`.
