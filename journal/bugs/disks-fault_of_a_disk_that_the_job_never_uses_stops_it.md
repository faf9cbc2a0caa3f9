# The fault of a disk that the job never uses stopped it

- **Found by** an independent test of the fixes to `--data`.
- **Showed as** status 70 at the next checkpoint of a job that had run a child, and again at `--resume`.
- **Cause.** `sync_all_disks` took an error of any writable mount for the job's.
- **Fix.** Every disk is still synced. An error stops the job if the disk has its working directory, `--data`, temporary folder, an output, a file that it has changed, or a path in its arguments or variables. Any other gets one warning. The cost: a child that writes to a failing disk which nothing names no longer stops the job.
- **Test.** `the_fault_of_a_disk_that_nothing_names_gets_one_warning` and `after_a_child_every_disk_is_synced` in `tests/tests/disk/checkpoints.rs`.
