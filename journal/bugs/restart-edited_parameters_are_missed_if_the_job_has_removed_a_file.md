# Going back misses an edited parameter file if it has been given the inode of a file that the job removed

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. The solver reads its parameters and removes the last run's result. The user edits the parameters for the next job with `sed -i`, or any editor that writes a new file. ext4 and XFS give that file the inode which has just been freed. A machine dies before the next checkpoint. - **Seen:** the job that was started for 8 Hz prints "the image for 25 Hz", and exits with 0.
- **Cause.** `check_inputs` in `files/inputs.rs` excuses any file whose `ino` is that of some `Was::File` in the log, to allow for hard links. It looks at neither the birth nor the device.
- **Fix.** Only a file with several links is excused so.
- **Test.** `a_changed_input_is_not_excused_by_the_inode_of_a_removed_file` in `crates/cli/src/launch/restart/files/inputs.rs`.
