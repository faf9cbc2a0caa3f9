# A job goes on with a program that was patched while it ran

- **Found by** CI, where `a_program_that_has_changed_is_not_gone_on_with` failed when a checkpoint fell between its change and its kill.
- **Showed as** a job that went back and ended with 0, running the bytes of the new file.
- **Cause.** A checkpoint took a replaced file for the same one if its first page, with the build ID, was the same, and recorded the new file's hash. A patch keeps that page. A file that was replaced between listing the mappings and hashing it was not compared at all.
- **Fix.** A replaced file must have the hash that the mapped one was known to have. If none is known, each page that would come back from it is compared with the mapped page. A new hash counts only if the mapping still has its name afterwards.
- **Test.** `nor_is_one_that_was_patched_some_checkpoints_ago_and_kept_its_build_id` in `tests/tests/restart.rs`, and the unit test in `crates/cli/src/launch/restart/process.rs`.
