# A machine that comes back at once with an empty scratch disk loses the job's file

- **Found by** an independent test of the operator's tools.
- **Showed as** 4 for 10, with status 0, after a container was started again under its old name.
- **Cause.** Its disks had their old name, and the files that the job had written were compared only at `--resume`.
- **Fix.** They are also compared on any disks whose machine has been started again since the checkpoint. A file that is gone or shorter stops the job with its name.
- **Test.** `tests/privileged/restart/1_machine_that_comes_back_with_an_empty_disk_loses_the_jobs_file_without_a_word`.
