# A program that wraps `free` by `dlsym(RTLD_NEXT)` segfaults before `main`, with no reason given

- **Found by** an independent test of threads programs.
- **Showed as** the title says. The executable has the textbook `free`, which finds the next one at its first call.
- **Cause.** A `dlsym` of the runtime's had failed and left its message. The next had libc free that, by way of the wrapper, whose own `dlsym` freed it again, until the stack was full.
- **Fix.** The loader and the private libraries call stubs, which run a wrapper only for the program's own thread, outside the runtime ([940](../940-the-programs-allocator.md)).
- **Test.** `wrappers_of_malloc_may_count_in_a_global_and_keep_a_header` in `tests/tests/threads/libcs_state.rs`.
