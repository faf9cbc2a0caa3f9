# The runtime's own calls were taken for the program's on older systems

- **Found by** running as a new user would: on Linux 6.1, on glibc 2.34, and with a restart under another kernel.
- **Showed as** empty outputs and inputs that ended early, with status 0; "the runtime itself touched shared memory"; SIGSEGV in a reduction.
- **Cause.** Before Linux 6.4 rustix opens `/proc/self/auxv` at its first reading of a clock, and its `close` was carried to `main`. Before glibc 2.36 `pthread_create` reads the executable's copy of
  `__libc_single_threaded`. A vDSO that makes a system call entered the handler again, from within it.
- **Fix.** The runtime's calls are told by where they come from ([2500](../2500-the-runtimes-own-calls.md)).
- **Test.** `tests/tests/systems.rs` and `tests/kernels/run`.
