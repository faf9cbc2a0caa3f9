# A job could not go back once it had unmapped and removed a snapshot

- **Found by** an independent check of mappings.
- **Showed as** a stop with status 70.
- **Cause.** The descriptor that a mapping keeps had to have its old inode, and the file came back as a copy.
- **Fix.** A process that is brought back asks its warden which copies that has made.
- **Test.** `tests/privileged/restart/2_job_cannot_go_back_after_it_has_unmapped_and_removed_a_snapshot`.
