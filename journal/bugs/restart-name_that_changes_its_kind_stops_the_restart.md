# A name that changed its kind stopped the restart

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** "no copy could be made (Is a directory)".
- **Cause.** The recorder read a file that another machine had replaced.
- **Fix.** Anything else under the name counts as the file being gone, which that machine has recorded.
- **Test.** `a_file_is_put_back_that_another_machine_has_replaced_by_a_directory` in `tests/tests/restart.rs`.
