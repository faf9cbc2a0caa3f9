# A file that `creat` had made stayed when the job went back

- **Found by** an independent test of `restart`.
- **Showed as** skipped tasks, with status 0.
- **Cause.** The call was announced as if it had `O_TRUNC` alone, so a new name was not logged.
- **Fix.** It has all its flags. The other places that name this call only ask whether it follows links or gives a descriptor.
- **Test.** `a_file_that_creat_has_made_is_removed` in `tests/tests/restart.rs`.
