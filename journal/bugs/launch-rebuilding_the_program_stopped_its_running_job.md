# Rebuilding the program stopped its running job at the next new thread

- **Found by** an independent test of the command.
- **Showed as** status 70 and "install the same build on every machine". Removing the program gave 126, and installing another lockclock a panic.
- **Cause.** A node ran the program, and preloaded the library, by name for every thread.
- **Fix.** A node holds both open. Once a name no longer leads to its file, new threads are started by the descriptor's name in `/proc`. Doing so always would have shown that number as each process's name.
  The program's own shared libraries are still found by name, so rebuilding one stops the job: `tests/known_bugs` has that case.
- **Test.** `tests/tests/threads/rebuilt.rs`.
