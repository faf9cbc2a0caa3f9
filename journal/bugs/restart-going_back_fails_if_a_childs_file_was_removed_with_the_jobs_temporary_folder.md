# Going back failed if a child's file had been removed with the job's temporary folder

- **Found by** an independent test of `restart`.
- **Showed as** status 70, "cannot be put back: No such file or directory".
- **Cause.** The log first hears of such a file at its removal, and took it for one that had been there at the checkpoint.
- **Fix.** If a child has run, nothing is made again below a directory that was new and is gone.
- **Test.** `a_childs_file_in_a_folder_that_the_job_has_made_and_removed_does_not_come_back` in `tests/tests/restart.rs`.
