# `--resume` from a backup added to files that had moved on

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** a result with 11 lines for 8.
- **Cause.** The manifest had only the names of files, and the undo log that knew of the later changes had gone with the newer folder.
- **Fix.** It has their lengths. A file that the job has made or rewritten must be just as long, or `--resume` is refused. Times are not compared, since a copy of the files has others, so a change in place is still not seen.
- **Test.** `a_backup_is_not_resumed_with_files_that_have_moved_on` in `tests/tests/disk/checkpoints.rs`.
