# A folder that lacked only the last moment of a job was taken for good

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a confirmed write missing after `--resume`, with one folder old and one gone.
- **Cause.** Nodes tell observers of their progress ten times a second, and did not at the end.
- **Fix.** At the end every node tells the coordinator, and all sync everyone's progress before they are dismissed: one more round and sync. After a blackout the last tenth of a second still cannot be told, since that would take a third sync in every unlock.
- **Test.** `nor_does_one_that_lacks_only_the_last_moment_of_a_job_that_ended_well` in `tests/tests/disk/refusals.rs`.
