# `--resume` from a backup added shots twice to a file that is updated in place

- **Found by** an independent test of backups.
- **Showed as** a stack of six shots for four, with status 0.
- **Cause.** A checkpoint had only the lengths of the files that the job had written.
- **Fix.** It has their versions, and the job is refused if one differs that its undo log does not name.
- **Test.** `a_backup_is_not_resumed_with_a_file_that_has_since_been_changed_in_place` in `tests/tests/disk/premises.rs`.
