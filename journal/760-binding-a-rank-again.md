# Binding a rank again

`liblockclock.so` stands in for libc's locks only if the loader searches it first. That is so when the program itself is linked with it. It is not when a library needs it, or Python loads it,
and a region's mutexes were then libc's.

| Way | Why not |
|---|---|
| Stop the rank if the library that needs ours takes locks | It was built first. It misses locks that the program, or a third library, takes in that library's region |
| Preload the library into every rank | Every child and every wrapper gets it too, and AddressSanitizer refuses to run second. A Rust rank would have two runtimes |

So the first `lockclock_region` rewrites the loaded files' offset tables (`crates/lockclock/src/interpose/rebind.rs`), for each function of ours that libc had overruled. The allocator and the loader are left alone.
`dlsym` is among those rewritten. It sees to files that have been loaded since, and gives our function where it would have given libc's.

A Rust rank has no POSIX locks of ours. The same rewriting puts a check before libc's, which stops the rank if the lock is in a region.

**Cost.** Nothing for a C program that is linked with the library. Otherwise one pass over each file's relocations.

**What it misses.** An address of libc's function that was taken and stored before the first region, and a constructor that takes a region's lock while its library is being loaded.
