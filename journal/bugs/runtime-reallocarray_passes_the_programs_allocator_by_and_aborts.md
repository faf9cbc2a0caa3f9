# `reallocarray` passes the executable's `realloc` by, and the job aborts

- **Found by** an independent test of the program's allocator.
- **Showed as** "free was given ..., which is not the start of a block", in a program whose wrappers keep a header.
- **Cause.** glibc's `reallocarray` calls `realloc` by its name. Ours went straight to our own.
- **Fix.** It calls the executable's, if there is one.
- **Test.** `wrappers_of_malloc_may_count_in_a_global_and_keep_a_header` in `tests/tests/threads/libcs_state.rs`.
