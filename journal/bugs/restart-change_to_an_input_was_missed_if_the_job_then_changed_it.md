# A change to an input was missed if the job then changed that name

- **Found by** a model that tested going back.
- **Showed as** a stack of 200 for 101 with status 0, and a child that was applied twice to a model.
- **Cause.** Every reading of a logged name was excused, though the log has only what the first change found. So were the target of a logged link, and a missing file in a logged folder.
- **Fix.** Each reading and each followed link from before that change is compared with what would be restored ([3220](../3220-proving-the-whole-undoing.md)).
- **Test.** `revival/undoing.rs`: `what_was_read_before_the_job_changed_a_name_must_be_what_comes_back`, and `undo_log.rs` in the simulator's stories.
- **Cost.** None while the job runs. Going back hashes the old bytes of an input that was touched before the job changed it.
