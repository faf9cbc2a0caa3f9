# A long line from `getline` is private, if the executable's `realloc` allocates and copies

- **Found by** an independent test of the program's allocator.
- **Showed as** a stop with 70 when another thread read a line of over 120 bytes.
- **Cause.** libc had called the wrapper, so the wrapper's `malloc` was served from libc's private heap.
- **Fix.** A block of the shared heap is resized as the program's, whoever asks.
- **Test.** `a_line_stays_shared_though_the_programs_realloc_copies_it` in `tests/tests/threads/libcs_state.rs`.
