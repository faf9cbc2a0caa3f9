# Threads that take turns by a release store, or under a ticket lock, print their lines in the wrong order

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault. Each thread polls a counter with an acquire load, calls `printf`, and passes the turn on with a release store. The job prints `0 3 6 9 1 4 7 10 ...` for `0 1 2 3 ...`, with status 0 and no warning. The loop is recognised, and memory is right. The control stores the counter with the default order. Changes to the umask and to the environment are left behind in the same way.
- **Cause.** `runtime::ordering::show` (`crates/lockclock/src/runtime/ordering.rs`) publishes by a bare `Call::Publish`. It does none of the duties in `crates/preload/src/duties.rs`, so the flag is seen while the line is still in the storer's own `stdout` buffer or in `output::LINES`, and its settings are not posted.
- **Fix.** If the executable has a loop that polls, a thread sends the output of its finished calls before its stores are shown. Where stores are ordered, it posts a `chdir`, `umask` or `setenv` at once. That costs such a showing a round trip more ([831](../831-signals-flags-and-futexes.md)).
- **Test.** `threads_that_take_turns_by_a_release_store_print_in_turn` in `tests/tests/threads/libcs_state.rs`.
