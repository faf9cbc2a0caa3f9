# Going back undoes another job's claim by removal

- **Found by** an independent test of going back.
- **Showed as** a shot that two jobs did, with status 0. A machine had died as it was about to take the task.
- **Cause.** Only the lost machine knew whether its call had been made.
- **Fix.** A rename is judged by its destination, and `unlink` renames into a bin first ([1981](../1981-who-has-taken-a-name.md)).
- **Test.** `tests/privileged/restart/3_claim_by_removal_is_undone_if_the_machine_that_was_about_to_make_it_is_lost`.
