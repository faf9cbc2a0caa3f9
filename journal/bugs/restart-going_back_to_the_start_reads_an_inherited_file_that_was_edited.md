# Going back to the start read an inherited file that had been edited since

- **Found by** an independent test of `restart`.
- **Showed as** the next job's answer, with status 0, from a job that was given `3<parameters`.
- **Cause.** Only the offset of such a file was recorded, and its bytes were compared only by a checkpoint.
- **Fix.** Each warden notes the version of those that are open only for reading as the job starts, and compares them through its own descriptors.
- **Test.** `nor_is_one_that_was_inherited_unless_only_its_name_has_gone_to_another` in `tests/tests/restart.rs`.
