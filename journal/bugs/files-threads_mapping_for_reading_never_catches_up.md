# A thread's mapping for reading never caught up with its file

- **Found by** an independent test of files and mappings.
- **Showed as** old bytes after a child's write, `MS_INVALIDATE` or `MADV_DONTNEED`.
- **Cause.** The file's name was looked up under libc's `getpid`, which gives `main`'s.
- **Fix.** It is looked up under the real process id.
- **Test.** `a_threads_mapping_for_reading_follows_its_file_under_any_name` in `tests/tests/threads/endings.rs`.
