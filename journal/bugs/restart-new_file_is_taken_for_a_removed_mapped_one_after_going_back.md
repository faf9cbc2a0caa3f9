# After going back, a new file is taken for a removed one that is still mapped, and the job stops

- **Found by** an independent test of `restart`.
- **Showed as** the title says. The job stopped with 70 when a thread printed to a new log, which ext4 had given the inode of a removed table that was still mapped.
- **Cause.** After going back nothing kept that inode taken, and the check for another thread's `FILE` compared only inode numbers.
- **Fix.** It compares whole identities, which have the kernel's handle.
- **Test.** `tests/privileged/restart/3_new_file_is_taken_for_a_removed_mapped_one_after_going_back`.
