# Going back undid another job's claim by removal

- **Found by** a second reading of the claims that are marked.
- **Showed as** a task that two jobs did, with status 0.
- **Cause.** Only the lost machine knew whether it had made the call.
- **Fix.** The job stops if the log has no outcome for the removal of another's file, and that is gone ([1441](../1441-claims-by-removal.md)).
- **Test.** `a_job_stops_if_a_task_is_gone_that_a_machine_was_about_to_take_when_it_was_lost` in `tests/tests/revival.rs`.
