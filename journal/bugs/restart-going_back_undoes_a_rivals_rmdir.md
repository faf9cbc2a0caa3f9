# Going back undoes a rival's `rmdir`

- **Found by** a reading of LIMITS.md.
- **Showed as** a task that two jobs did, with status 0. A machine had died as it was about to remove a folder, or a file that it had open.
- **Cause.** Neither can be renamed into a bin, so nothing told whose the removal was.
- **Fix.** They go through a turnstile ([2101](../2101-a-way-through-the-bin.md)).
- **Test.** `tests/privileged/restart/3_claim_by_removal_is_undone_if_the_machine_that_was_about_to_make_it_is_lost`.
