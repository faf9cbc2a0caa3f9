# A job cannot go back once it has unmapped and removed a snapshot that it had mapped only for reading

- **Found by** an independent test of `restart`.
- **Showed as** the title says. The job stopped with status 70.
- **Cause.** The descriptor that a mapping keeps had to have its old inode, and the file came back as a copy.
- **Fix.** A process that is brought back asks its warden which copies that has made, and accepts those.
- **Test.** `tests/privileged/restart/2_job_cannot_go_back_after_it_has_unmapped_and_removed_a_snapshot`.
