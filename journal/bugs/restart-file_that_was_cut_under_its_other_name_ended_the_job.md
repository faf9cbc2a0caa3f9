# A failure ended a job that had cut a file under its other name

- **Found by** an earlier check of going back, which left a case in `tests/known_bugs`.
- **Showed as** status 70, and the advice to put back a file that was as the job had left it.
- **Cause.** `check_nothing_lacks` looked for a file's old bytes under one of its names only.
- **Fix.** Names that still lead to one file have one account.
- **Test.** `a_file_that_was_cut_under_its_other_name_is_put_back` in `tests/tests/restart.rs`.
