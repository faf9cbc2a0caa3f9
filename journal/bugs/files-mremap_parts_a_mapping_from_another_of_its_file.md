# `mremap` parted a shared mapping from another of the same file

- **Found by** an independent test of [an earlier fix](files-sqlite_with_mmap_size_stops_the_job_when_its_file_grows.md), which had caused it.
- **Showed as** a warning, status 0, and a store through one mapping that the other lacked.
- **Cause.** The longer mapping got a new block, while the other stayed in the old one.
- **Fix.** The job stops, as it did before that fix, if the old block still shows any of those bytes and the program has ever asked to store to it. Mappings for reading, as SQLite's, still grow.
- **Test.** `mremap_stops_the_job_rather_than_part_mappings_that_share_stores` in `tests/tests/threads/endings.rs`.
