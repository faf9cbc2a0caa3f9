# A failure to sync the disk to which a child had written was not noticed

- **Found by** a second attempt at the bugs of [860](../860-what-sigterm-has-caused.md), whose tests were run against the first.
- **Showed as** a checkpoint that was committed all the same.
- **Cause.** `sync` tells of no error.
- **Fix.** Each writable file system is synced by `syncfs`, but for those of NFS, SMB and FUSE, whose servers have a file once it is closed. An error stops the job, if it is [known to use that disk](disks-fault_of_a_disk_that_the_job_never_uses_stops_it.md).
- **Test.** `after_a_child_every_disk_is_synced` in `tests/tests/disk/checkpoints.rs`.
