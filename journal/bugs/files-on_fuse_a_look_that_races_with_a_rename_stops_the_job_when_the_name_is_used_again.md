# On FUSE, a look that races with a rename stops the job when the name is used again

- **Found by** a model that tested the fixes.
- **Showed as** broken promise: see the case for its trigger.
- **Cause.** A poller had found the old inode, and told of it after the renamer had given the name up. The next file of that name was compared with it.
- **Fix.** The manager remembers the last files that have lost their names, and passes over a late word of one.
- **Test.** `tests/privileged/files/3_on_fuse_a_look_that_races_with_a_rename_stops_the_job_when_the_name_is_used_again`.
