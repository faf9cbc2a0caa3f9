# A C++ program that is linked with tcmalloc segfaults as soon as a thread starts, with no reason given

- **Found by** an independent test of threads programs.
- **Showed as** the title says. A thread sums a `std::vector` of `main`'s, in a program that is linked with `-ltcmalloc_minimal`. It is not silent, but gives no reason: status 139, "killed by signal 11". It showed in 2 of 2 runs, and the control (without that library) in 0 of 2.
- **Cause.** `liblockclock.so` does not define `operator new`, so tcmalloc's is used. That takes memory by `__sbrk` and a raw `mmap` system call, and only `sbrk` and `mmap` by name are interposed (`crates/preload/src/services/mappings/mod.rs`). So the vector is private to `main`'s process. A program's own `syscall(SYS_mmap, ...)`, and `mmap` with `MAP_STACK`, gave the same bare fault. With jemalloc a larger program was stopped for using "another thread's stack".
- **Fix.** Where a library replaces both `malloc` and `operator new`, every file is bound to the operators of C++'s library, which call our `malloc`. The allocator's `sbrk` fails, so what it still allocates is mapped, and shared.
- **Test.** `new_gives_shared_memory_though_an_allocator_replaces_it` in `tests/tests/threads/libcs_state.rs`.
