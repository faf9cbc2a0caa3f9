# A private mapping missed the last stores of the second of two children

- **Showed as** the old byte, and status 0.
- **Cause.** Its copy was read again only if the file's time had moved, and a store to a dirty page moves none.
- **Fix.** A mapping for reading is now the kernel's own ([entry 1340](../1340-a-mapped-file-is-the-kernels-or-the-jobs.md)).
- **Test.** `a_mapping_for_reading_shows_whatever_a_child_does_to_its_file` in `tests/tests/threads/mapped_files.rs`.
