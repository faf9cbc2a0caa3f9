# Under `restart`, a mapping for reading lost sight of a file that a child had renamed

- **Showed as** the old byte, and status 0.
- **Cause.** Its copy found the file only by name.
- **Fix.** A mapping for reading is now the kernel's own ([entry 1340](../1340-a-mapped-file-is-the-kernels-or-the-jobs.md)).
- **Test.** `a_mapping_for_reading_shows_whatever_a_child_does_to_its_file` in `tests/tests/threads/mapped_files.rs`.
