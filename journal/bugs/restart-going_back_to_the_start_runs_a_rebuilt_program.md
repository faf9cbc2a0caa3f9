# A job that went back to its start ran a program that had been built again

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** status 0, with the new build's results.
- **Cause.** Only a revived worker's files were compared.
- **Fix.** Until the first checkpoint, the undo log has the hashes of what each worker begins with, and going back compares them. So those files are hashed as the job starts, and not at its first checkpoint. A library of `dlopen` is not among them.
- **Test.** `a_program_that_has_been_built_again_is_not_started_again` in `tests/tests/restart.rs`.
