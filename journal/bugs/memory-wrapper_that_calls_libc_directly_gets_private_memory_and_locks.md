# A wrapper that calls `__libc_malloc` gets private memory, and one that uses `dlvsym(RTLD_NEXT)` gets a mutex that excludes nobody

- **Found by** an independent test of threads programs.
- **Showed as** the title says. The program wraps functions of libc, as those that count or trace them do. `malloc`: its own `malloc` calls `__libc_malloc`. Three threads count to 300 in such a block, and `main` reads 0: each has written into its own process's heap. `mutex`: it finds `pthread_mutex_lock` by `dlvsym(RTLD_NEXT, ..., "GLIBC_2.2.5")`, the usual way for versioned pthread functions. The count is 267 or 530. It is silent: status 0, no message. It showed in 4 of 4 runs, and the control (`dlsym(RTLD_NEXT)`) in 0 of 4.
- **Cause.** `liblockclock.so` does not define `__libc_malloc` and its kin, which `crates/preload/src/heap/malloc.rs` itself uses for native memory, and that heap lies at one address in every process. `choose_search` in `libraries/calls.rs` applies `or_interposer` only to handles of ours, and a search by version passes over our unversioned symbols.
- **Fix.** The program's imports of the `__libc_` names are bound to ours, and a search that would pass over an interposer gives that (`libraries/bypasses.rs`). A library's `dlsym(RTLD_NEXT)` had the same fault.
- **Test.** `wrappers_find_the_functions_that_share` in `tests/tests/threads/libcs_state.rs`.
