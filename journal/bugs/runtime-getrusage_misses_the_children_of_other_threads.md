# `getrusage(RUSAGE_CHILDREN)` gives no time for a child that another thread has waited for

- **Found by** an independent test of ordinary programs.
- **Showed as** 0 s in `main`, after a thread had run a command.
- **Cause.** Only the threads' own times were added up.
- **Fix.** Their children's are gathered with those, for `times` too. A checkpoint keeps them.
- **Test.** `the_time_of_any_threads_children_is_counted` in `tests/tests/threads/libcs_state.rs`.
