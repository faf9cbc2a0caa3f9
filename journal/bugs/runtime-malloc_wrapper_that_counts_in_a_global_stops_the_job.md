# A `malloc` wrapper that counts in a global stops the job with "the runtime itself touched shared memory; this is a bug"

- **Found by** an independent test of threads programs.
- **Showed as** the title says. The executable defines `malloc` and `free`, which count in a global and call libc's.
- **Cause.** libc and the loader called the wrappers also when the runtime had called them, and on the runtime's own threads.
- **Fix.** The loader and the private libraries call stubs, which run a wrapper only for the program's own thread, outside the runtime ([940](../940-the-programs-allocator.md)).
- **Test.** `wrappers_of_malloc_may_count_in_a_global_and_keep_a_header` in `tests/tests/threads/libcs_state.rs`.
