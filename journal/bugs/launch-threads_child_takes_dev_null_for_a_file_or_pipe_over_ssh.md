# Over ssh, a thread's child took `</dev/null` for a file or a pipe

- **Found by** an independent test of this release's fixes.
- **Showed as** a command that filters such an input, as `rg` does, searching nothing.
- **Cause.** The relay gave `main` a pipe whatever the input was. A thread's child now inherits that, or a stand-in for it.
- **Fix.** Where the command's input is `/dev/null`, the relay gives the program that too. A terminal is still relayed through a pipe, so a child takes it for one, as a child of `main`'s always has.
- **Test.** `an_input_of_dev_null_is_not_made_a_pipe` in `tests/tests/command/ssh.rs`.
