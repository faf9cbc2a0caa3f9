# A job hung for good if a disk hung under a share

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** no checkpoint, no output and no word.
- **Cause.** That warden went on beating, and the initiator waited for its report.
- **Fix.** A warden whose write to `--data` makes no progress for 30 s, or six failure timeouts, says so and falls silent. A long write is synced every 32 MB, which counts as progress. The syncs of the job's own files are not watched.
- **Test.** `tests/privileged/disks/2_restart_job_hangs_for_good_if_a_disk_hangs_under_a_share`, which needs root.
