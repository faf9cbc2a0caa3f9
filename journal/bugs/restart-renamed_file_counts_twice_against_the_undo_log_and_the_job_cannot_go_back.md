# A renamed file counted twice against the undo log

- **Found by** an independent test of renaming without a copy ([1030](../1030-renaming-without-a-copy.md)), which had brought it in.
- **Showed as** status 70 after a failure, for a job that had renamed and removed a file of 800 MB.
- **Cause.** Pieces were recorded once by name and once more by inode. A new file that was given a removed one's inode was taken for that one.
- **Fix.** A machine keeps one list of the pieces that it has recorded. Files are told apart by their births too, and what one has grown by is left out.
- **Test.** `no_piece_of_a_file_that_is_renamed_without_a_copy_is_recorded_twice` and the next in `crates/cli/src/launch/restart/files/recorder/tests.rs`.
