# A job could not go back if another had written in a folder that it had made

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** "Directory not empty", and status 70.
- **Cause.** Going back had to remove the directory.
- **Fix.** It is spared, and the log says so. The program's next `mkdir` of it succeeds, once in all the job.
- **Test.** `nor_is_its_file_in_a_folder_that_the_job_has_made` in `tests/tests/restart.rs`.
