# Going back erased another program's lines in a shared log

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** a synced line that was gone, and status 0.
- **Cause.** The file was cut to its recorded length, whoever had written the rest.
- **Fix.** Each append is claimed in the undo log. A file that is longer than the claims allow stops the job, and is left alone. [The entry](../730-going-back-without-loss.md) has the cost.
- **Test.** `what_another_program_has_appended_is_not_erased` in `tests/tests/restart.rs`.
