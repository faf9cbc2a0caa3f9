# A private mapping missed a child's write to a file that the program held or had held a record lock on

- **Showed as** the old byte, and status 0.
- **Cause.** Its copy was not read again, since closing a descriptor for that could have dropped the lock.
- **Fix.** A mapping for reading is now the kernel's own ([entry 1340](../1340-a-mapped-file-is-the-kernels-or-the-jobs.md)).
- **Test.** `a_mapping_for_reading_shows_whatever_a_child_does_to_its_file` in `tests/tests/threads/mapped_files.rs`.
