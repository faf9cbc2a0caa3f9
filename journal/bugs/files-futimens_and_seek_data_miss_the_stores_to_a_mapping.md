# A copy that skips holes misses the stores to a mapping, and a date set by `futimens` is overwritten

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. No fault, no thread. A sparse file is filled through a mapping. `lseek(SEEK_DATA)` then finds no data, so a copy that skips holes is all zeroes. And `futimens` before `munmap`, as a tool that preserves dates does, is undone. The control calls `msync` first.
- **Cause.** `mappings::transfers::before` writes back only for calls that read, write or cut the bytes.
- **Fix.** A mapping is written back before `SEEK_DATA`, `SEEK_HOLE` and the calls that set a date, by descriptor or by name.
- **Test.** `a_file_has_its_mappings_stores_before_it_is_dated_or_searched_for_holes` in `tests/tests/threads/endings.rs`.
