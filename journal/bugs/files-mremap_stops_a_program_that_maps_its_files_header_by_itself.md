# `mremap` stopped a program that had its file's header mapped by itself

- **Showed as** status 70.
- **Cause.** The longer mapping needed a new block, which would have parted it from the header's.
- **Fix.** All shared mappings of a file lie in one window of addresses ([entry 1340](../1340-a-mapped-file-is-the-kernels-or-the-jobs.md)).
- **Test.** `mappings_of_one_file_agree_however_it_grows` in `tests/tests/threads/mapped_files.rs`.
