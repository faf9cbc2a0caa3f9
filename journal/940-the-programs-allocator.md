# The program's own allocator

An executable that defines `malloc` comes before `liblockclock.so`, so libc and the loader called it for the runtime too: on the runtime's threads, and while that may not fault.
Three bugs came of it. Now the loader and every private library call stubs (`heap/wrappers.rs`), which are bound before any constructor runs, and only in such a program.

| Who allocates | The block comes from |
|---|---|
| the program's thread or its child, outside the runtime | the wrapper, as natively |
| the same, for a `FILE` | the stream's own page |
| the loader, the runtime, or any other thread | libc's heap, with a *seal* before it |

`free` and `realloc` tell the three apart, so a wrapper with a header never meets a block that lacks one. What the runtime allocates for the program to free, such as the result of `%ms`, goes through the wrapper.

**Rejected.** Setting the wrappers aside for all of libc's calls would give the program a `strdup` that its `free` cannot take. A set of the blocks that have passed by needs a lock, which a child may find taken,
and thread-local data, for which the loader may be making room just then.

**Cost.** A wrapper does not count what the loader allocates, nor a `FILE`, nor what the C++ and Fortran runtimes allocate before `main`.
A stream's buffer that another thread has closed is freed only at its own thread's next `free` within such a library.

**Left.** If the runtime has libc resize a wrapper's block, the wrapper is still called, since only that knows the size. No program is known to get there.
