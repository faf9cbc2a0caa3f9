# After going back, HDF5 read another file than it was asked for

- **Found by** an independent test of I/O libraries.
- **Showed as** a stack of 1102 in place of 1111, with status 0.
- **Cause.** HDF5 finds an open file by its device and inode. Removed files came back with each other's inodes, and only libgfortran was shown the old ones.
- **Fix.** Every `stat`, `fstat` and `statx` of the program's is, in all its workers ([1712](../1712-inodes-after-going-back.md)).
- **Test.** `every_thread_finds_the_open_files_by_their_old_inodes` in `tests/tests/revival/surroundings.rs`, and `tests/privileged/restart/1_after_going_back_hdf5_reads_another_file_than_it_is_asked_for`.
