# A spared folder made the program skip work whose result had been removed

- **Found by** an independent test of the fixes to going back. Sparing folders had brought it in.
- **Showed as** status 0, and a result that was gone.
- **Cause.** Only `mkdir` was told that the folder had not been there. `access` found it.
- **Fix.** After such a restart, workers ask their warden at each `stat` and `access`, and the folder is hidden until it is made again. A program can still find it by `opendir` or in a listing,
  so a job that ends well without having made it again fails, and names it.
- **Test.** `a_folder_that_could_not_be_removed_is_hidden_or_else_fails_the_job` in `tests/tests/restart.rs`.
