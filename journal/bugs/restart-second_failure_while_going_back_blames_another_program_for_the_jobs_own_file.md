# A second failure while going back blamed another program for the job's own file

- **Found by** an independent test of `restart`.
- **Showed as** status 70, with files half put back.
- **Cause.** `move_back` knew a file by its inode alone, which ext4 gives to the next file. So a later file was renamed back, and the next attempt did not know it.
- **Fix.** `Record::Moved` has the time of birth too.
- **Test.** `a_later_file_that_has_been_given_the_same_inode_is_not_renamed_back` in `crates/cli/src/launch/restart/files/undoing.rs`.
