# Handing a thread the result of `open_memstream`, `scanf("%ms")`, `readdir` or `iconv_open` stops the job

- **Found by** an independent test of threads programs.
- **Showed as** the title says. `main` gets such a result, and a thread reads it. Resolving an address once and connecting from each thread is the usual way to use `getaddrinfo`. It is not silent: status 70, with a message about `regex_t` and `fmemopen`, which the program does not use. It showed in 12 of 12 runs, and the control (`main` reads it) in 0 of 12. `wordexp`, `scandirat`, `backtrace_symbols`, `hcreate_r`, `newlocale`, `fts_open`, `readdir_r` on another's `DIR`, and `posix_spawn`'s file actions did the same, once each.
- **Cause.** `Heap::for_caller` in `crates/preload/src/heap/malloc.rs` gives private memory to whatever libc allocates, unless the function is in the short list of `heap/handed.rs`. An obstack calls `malloc` from within libc.
- **Fix.** The results of `%m`, `wordexp` and a closed memory stream are moved to the shared heap, `readdir` copies its entries there, and another thread's `iconv` is an RPC. `fts_open`, and a memory stream that is still open, still stop the job.
- **Test.** `what_libc_allocates_for_the_program_can_be_handed_on` and `any_thread_can_go_on_with_a_conversion` in `tests/tests/threads/libcs_state.rs`.
