# A seccomp filter or Landlock's rules were accepted, but the program's other threads ran without them

- **Found by** an independent test of the runtime.
- **Showed as** a thread that made a call which its creator had forbidden.
- **Cause.** A thread is a process that its node starts, so it inherited nothing.
- **Fix.** Each thread remembers how it was confined, and one that it creates takes the same steps (`trap/confinement.rs`). With `TSYNC`, threads that run already take them before their next system call. The job stops if a filter that has a listener would have to be passed on. A call that lockclock carries to another process is still not filtered.
- **Test.** `a_thread_is_confined_as_its_creator_is` and `a_filter_for_all_threads_binds_those_that_run_already` in `tests/tests/threads/one_process.rs`.
