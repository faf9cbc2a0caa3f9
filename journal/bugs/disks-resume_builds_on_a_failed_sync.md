# After a failed sync, `--resume` built on bytes that the disk never got

- **Found by** an independent test of `--data`.
- **Showed as** a resumed job that ended with 0, and left no readable folder after a remount.
- **Cause.** After a failed sync Linux keeps the pages, and marks them clean. The resumed job read that frame from the cache, and its `fsync` wrote nothing. Later frames followed a hole.
- **Fix.** A last frame that no header follows is written again, to a new segment ([1720](../1720-a-frame-in-doubt.md)).
- **Test.** `tests/privileged/disks/1_resume_after_a_failed_sync_builds_on_bytes_that_the_disk_never_got`, and the simulator's planted bug `PageCacheTrusted`.
