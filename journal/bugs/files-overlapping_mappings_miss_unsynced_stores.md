# A mapping of a file that had grown missed the stores to an earlier one

- **Showed as** a warning, the old byte, and status 0.
- **Cause.** The later mapping did not fit into the earlier one's block, and got a copy of its own.
- **Fix.** All shared mappings of a file lie in one window of addresses ([entry 1340](../1340-a-mapped-file-is-the-kernels-or-the-jobs.md)).
- **Test.** `mappings_of_one_file_agree_however_it_grows` in `tests/tests/threads/mapped_files.rs`.
