# Just in front of libc

## The problem

`liblockclock.so` is preloaded, so it came before every library of the program's. It exports about 500 of libc's names and imports about 150. A library that had one of those names met two faults.
Our stand-in took its calls, and passed them on with libc's signature or not at all. And the runtime called its function, from handlers and deputies that must touch no shared memory.
Seven names were seen to, by guessing from a library's imports whether it was a wrapper. Five cases showed the guess wrong, and each mended one had brought another.

## The options

| Option | What came of it |
|---|---|
| Raw system calls in the runtime | Not built. Rust's standard library calls `close` and `read` by name |
| Two next functions for each stand-in, the program's and the runtime's | Not built. A namesake with other arguments still passes through a stand-in that spoils them, and a variable cannot be passed on at all |
| Hiding our symbol, and having our `dlsym` give the stand-in to a wrapper | Not built. A reference to `kill@GLIBC_2.2.5` beside a library's `kill@PLAYER_2` then reaches libc and no stand-in. That is harmless only for system calls in a threads program, so it would have needed a list of names again |
| **Hiding our symbol, and making libc's lead to the stand-in** | Chosen. Every way to libc's function then ends at the stand-in, with no code of ours on it: versions, handles, `RTLD_NEXT`, `RTLD_DEEPBIND`. So it serves for all names, and in ranks |

A program with no namesake has no table changed. It pays one set of libc's names at its start.

## What did not go

The plan was to delete `versions.rs`. But the loader relocates all files before any constructor runs, so with `-z now` a reference is already bound to the stand-in. `dlsym` takes the newest version where a relocation takes the oldest,
and `dlvsym` refuses a definition without a version that a relocation accepts. So those references are resolved by our own copy of the loader's three rules.

Binding to libc does not by itself keep the runtime's `close` from being taken for the program's, as it was before Linux 6.4: the trap sees libc's instruction either way. So the runtime's own `close` has a function of its own,
which keeps a descriptor that is open here, and not leased, from being carried to another worker. With that alone, and rustix still opening `/proc/self/auxv`, the case read 20 of 20 traces, where it had read 1.

A sanitizer, an allocator's own functions and a Rust program's copy of the runtime are still called, on purpose.
