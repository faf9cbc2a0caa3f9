# With a named global locale, a thread's child that reads from a `stringstream` before `exec` stops the job

- **Found by** an independent test of threads programs.
- **Showed as** the title says. `main` has set a named global locale, and a thread's child splits its command with an `istringstream`. A child that made a locale of its own stopped too.
- **Cause.** A locale's replica is built at a process's first touch, and a child's fault there was not served. Any `read` of a child's was taken for a wait.
- **Fix.** A thread builds the replicas that it lacks before it forks. A child may read a regular file, as libc does to make a locale ([941](../941-between-fork-and-exec.md)).
- **Test.** `a_child_can_use_a_locale_that_its_thread_never_has` and `a_child_can_have_libc_read_its_files` in `tests/tests/threads/libcs_state.rs`.
