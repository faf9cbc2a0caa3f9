# In a program that wraps `malloc`, threads that print to one `FILE` silently lose most of their lines

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault. The executable defines a `malloc` that calls libc's and counts the bytes. `main` opens a file, four threads each `fprintf` 100 lines to it, and `main` joins them and closes it. The status is 0, and the file has 101 to 301 of its 401 lines. The control has no wrapper.
- **Cause.** Who has called `malloc` decides which heap serves. libc's calls came through the wrapper, so its `FILE` lay in the shared heap, where each process ran libc's code on it under a lock that excluded nobody.
- **Fix.** libc calls the executable's `malloc`, `calloc` and `realloc` through stubs, which mark the next allocation as libc's.
- **Test.** `a_file_works_from_all_threads_though_malloc_is_wrapped` in `tests/tests/threads/libcs_state.rs`.
