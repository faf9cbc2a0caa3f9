# A thread's `fork` and `exec` stops the job if a fork handler starts a thread in the child

- **Found by** an independent test of threads programs.
- **Showed as** the title says. A handler of `pthread_atfork` starts a library's background thread again in the child.
- **Cause.** Every thread's `fork` had come to run the handlers, and a child's `clone` was refused.
- **Fix.** A child's thread is made, but never given a turn. If the child waits for it, the job stops as before ([941](../941-between-fork-and-exec.md)).
- **Test.** `a_child_may_make_a_thread_before_exec_but_not_wait_for_it` in `tests/tests/threads/libcs_state.rs`.
