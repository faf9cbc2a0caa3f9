# Going back removed other jobs' results from a common folder

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** another job's synced result being gone, with `--rerun-children`.
- **Cause.** With that option, a directory that the job had made was removed with all that it held.
- **Fix.** It is spared unless a child has been started since it was made. [850](../850-whose-files.md) has the rest.
- **Test.** `nor_is_its_file_in_a_folder_that_the_job_has_made` in `tests/tests/restart.rs`.
