# SQLite with `pragma mmap_size` stopped the job when its file grew

- **Found by** an independent test of files and mappings.
- **Showed as** status 70, "called mremap to extend a file's mapping".
- **Cause.** `mremap` refused to extend any mapping of a file.
- **Fix.** With `MREMAP_MAYMOVE`, a shared one is unmapped and mapped anew. A private one, or one whose file cannot be found, still stops the job.
- **Cost.** Each such call reads all of the mapping in again.
- **Test.** `a_shared_mapping_grows_with_its_file_by_mremap` in `tests/tests/threads/endings.rs`.
