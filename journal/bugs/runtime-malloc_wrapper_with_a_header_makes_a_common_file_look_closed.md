# With a `malloc` wrapper that puts a header before each block, a thread's use of `main`'s `FILE` stops the job: "has been closed"

- **Found by** an independent test of threads programs.
- **Showed as** the title says. The executable's `malloc` keeps 16 bytes before each block. `main` opens a file, and a thread prints to it.
- **Cause.** The `FILE` lay 16 bytes into its page, and a stream is known by its page's address.
- **Fix.** A `FILE` passes the wrapper by ([940](../940-the-programs-allocator.md)).
- **Test.** `wrappers_of_malloc_may_count_in_a_global_and_keep_a_header` in `tests/tests/threads/libcs_state.rs`.
