# Generated code in shared memory

LLVM maps memory for writing, which makes it shared, and then asks `mprotect` for the right to execute it. That was ignored, so any Numba function stopped the job.

| Option | Verdict |
|---|---|
| Give LLVM private mappings | Nothing tells them from others at the time of `mmap`, and `prange` would not run |
| Give each worker a private copy, as of a library | Its atomics could be trapped. But every `mprotect` and `munmap` must then reach all workers, and Numba's reference counts would each cost a signal in serial code too |
| Make the shared page executable where a worker jumps to it | **Built.** Whatever closes the page takes that right away, so rewritten code is coherent as data is, and a checkpoint has nothing new to keep |

The code has a gate like any unknown code. So serial functions in `main` cost nothing, and `prange` makes the job strict, which also makes its untrapped atomics right.

The first `prange` then took 25 s on a loaded machine, since each thread decoded the 178 MB of `libllvmlite.so` in search of atomics. llvmlite calls LLVM under one lock, so that file now has no traps.

Numba prefers TBB, which is refused, and counts one machine's cores. A Python job now sets two variables for it, unless the user has.
