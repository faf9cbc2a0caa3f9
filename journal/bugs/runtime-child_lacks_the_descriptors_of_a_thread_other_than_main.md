# A child does not inherit the descriptors that a thread other than `main` and its own parent has opened

- **Found by** an independent test of threads programs.
- **Showed as** the title says. A thread opens a file, and `main` calls `system("cat /dev/fd/N")`.
- **Cause.** Only `main` was asked for its descriptors.
- **Fix.** Every thread that has leased a descriptor is asked, which costs each spawn a round trip for each of them ([941](../941-between-fork-and-exec.md)). A child's use of a pipe, a socket, or a file on another machine stops the job.
- **Test.** `a_child_inherits_the_files_of_every_thread` in `tests/tests/threads/libcs_state.rs`.
