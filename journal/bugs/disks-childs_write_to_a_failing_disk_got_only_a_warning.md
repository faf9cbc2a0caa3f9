# A child's write to a failing disk was lost with only a warning

- **Found by** an independent test of `--data`.
- **Showed as** status 0, after a child had written to a disk that nothing else named and whose sync failed.
- **Cause.** Such a disk was taken for a stranger's.
- **Fix.** The disk is searched for anything that the user may write and that has changed since the first child began. That stops the job, and so does a search that cannot be finished ([entry 961](../961-what-was-left-of-restart.md)).
- **Test.** `but_it_stops_the_job_if_a_child_has_written_there` in `tests/tests/disk/checkpoints.rs`.
