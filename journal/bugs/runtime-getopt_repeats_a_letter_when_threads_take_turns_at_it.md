# `getopt` repeats a letter when threads take turns at it

- **Found by** an independent test of threads programs.
- **Showed as** `-abc` read as `a`, `a` and `a` by three threads, with status 0. Operands that came before an option were lost too.
- **Cause.** Only the four public variables were the whole program's. libc keeps its place within a word, and the operands that it has passed, in a record without a symbol.
- **Fix.** Each call begins with the job's copy of that record, and saves it afterwards (`stdlib/options.rs`). A thread finds libc's at its first call, by having it scan a word of ours. If it finds none, all is as before.
- **Test.** `threads_can_take_turns_at_getopt` in `tests/tests/threads/libcs_state.rs`.
