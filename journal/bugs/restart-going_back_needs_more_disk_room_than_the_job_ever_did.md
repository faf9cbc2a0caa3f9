# Going back needs more room on the disk than the job ever did, so one failure ends a job that fits

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A job that never used over 21 MB of a 30 MB disk could not go back, for want of room.
- **Cause.** Removed files were filled again while the file into which they had been merged still had its whole length.
- **Fix.** If the old bytes do not fit beside the new, what the job has added is cut off first. It is known beforehand that they then fit ([1701](../1701-old-bytes-first.md)).
- **Test.** `tests/privileged/restart/2_going_back_needs_more_disk_room_than_the_job_ever_did`.
