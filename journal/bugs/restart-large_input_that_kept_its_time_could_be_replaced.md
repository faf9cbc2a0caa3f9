# A large input could be replaced by one with the same time

- **Found by** an independent test of going back.
- **Showed as** the other file's answer, with status 0.
- **Cause.** A file that had not been hashed whole passed by its samples and its time of modification, though its inode and its time of change were new.
- **Fix.** On the disks where it was read, such a file must be untouched.
- **Test.** `tests/privileged/restart/3_change_to_a_large_input…`.
