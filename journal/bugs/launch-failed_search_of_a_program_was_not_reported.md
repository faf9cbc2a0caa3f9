# A failed search of a program's constants was not reported

- **Found by** reading the code.
- **Showed as** nothing. With `--host-index`, the files that only the program names then did not count, so two jobs of a loop that differ only in one of them could mix their ranks after a failure.
- **Cause.** `constants_of` in `crates/cli/src/launch/circumstances.rs` gave the same answer for an error as for a script.
- **Fix.** The command says so, and advises `--name`, as it does when the search takes too long. To refuse would stop jobs that are in no loop.
- **Test.** `a_program_that_cannot_be_read_is_told_from_a_script` there.
