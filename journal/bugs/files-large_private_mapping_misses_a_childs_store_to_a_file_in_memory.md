# A large private mapping missed a child's store to a file in tmpfs

- **Showed as** the old byte, and status 0.
- **Cause.** There a store moves no time, and only 4 MB of such copies were read regardless.
- **Fix.** A mapping for reading is now the kernel's own ([entry 1340](../1340-a-mapped-file-is-the-kernels-or-the-jobs.md)).
- **Test.** `a_mapping_for_reading_shows_whatever_a_child_does_to_its_file` in `tests/tests/threads/mapped_files.rs`.
