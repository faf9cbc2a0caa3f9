# In a program that wraps `malloc`, a thread's `regexec` and `regfree` were a hundred times slower

- **Found by** an independent test of threads programs. No release had it.
- **Showed as** a tenth of 6,000 patterns in 4 s.
- **Cause.** libc's blocks have originals in the shared heap. Each `regfree` gave back old blocks, which the next `regexec` was dealt. An old block must be counted as written, and with ordered stores that call first shows them, and closes every page.
- **Fix.** In such a program, a block that has been dealt since the last synchronisation is preferred (`Cache::prefer_recent`). All 6,000 then took 1 s, against 0.14 s with no wrapper.
- **Left.** A thread that uses many old blocks again still pays a showing for each, as it does for the program's own.
- **Test.** `libcs_blocks_are_dealt_again_without_a_publication_though_malloc_is_wrapped` in `tests/tests/threads/libcs_state.rs`.
