# `--resume` called the same input another if it took a minute to come

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** "had another standard input", at each try.
- **Cause.** The end of a fixed patience was taken for a mismatch.
- **Fix.** It waits as long as the input is open, and says so after 8 s.
- **Test.** `standard_input_is_waited_for_as_long_as_it_takes_to_come_again` in `tests/tests/disk/checkpoints.rs`.
