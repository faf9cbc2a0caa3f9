# A job goes back into a locked section in which it had listed its work

- **Found by** an independent test of going back.
- **Showed as** a shot that was stacked twice, with status 0.
- **Cause.** Only the holder's own looks at single names were kept across a checkpoint. They were forgotten at its next request for any lock, such as HDF5's, and at a restart. A look that each section made once counted as a poll.
- **Fix.** Every machine logs all its looks and listings since the first open section began ([1840](../1840-what-a-lock-guards.md)).
- **Test.** `revival::file_locks::a_job_does_not_go_back_into_a_section_whose_work_another_has_done`, and the two after it.
