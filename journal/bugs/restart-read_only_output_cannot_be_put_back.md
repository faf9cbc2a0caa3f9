# Results that were read-only stopped a restart

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** "Permission denied", for any user but root.
- **Cause.** Directories were emptied, and files opened again, under their present modes.
- **Fix.** The owner's rights are lent for that moment.
- **Test.** `results_that_are_read_only_are_put_back_and_opened_again` in `tests/tests/restart.rs`.
