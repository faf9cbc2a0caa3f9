# A reader of `/dev/stdin` waited for ever once its piped input was lost

- **Found by** an independent test of restarts with `--host-index`.
- **Showed as** a hang without a word.
- **Cause.** Only a read of descriptor 0 told the warden that the program wanted more.
- **Fix.** So does a read of any descriptor for the same pipe. A `poll` or `select` still does not, since the program may go on without input.
- **Test.** `a_reader_of_dev_stdin_is_told_that_its_input_is_lost` in `tests/tests/revival/surroundings.rs`.
