# `setuid` or `setgid` in `main`, once it has started a thread, stops the job with "the runtime itself touched shared memory"

- **Found by** an independent test of threads programs.
- **Showed as** the title says. No fault. `main` creates a thread, joins it, and calls `setgid(getgid())` or `setuid(65534)`.
- **Cause.** glibc keeps its orders for the process's other threads on the caller's stack, and each reads them in a handler. Those threads are the runtime's, which may not fault, and that stack is shared.
- **Fix.** `set*id`, `setgroups` and `initgroups` call libc's on the private stack, with a private copy of the list (`base/rights.rs`).
- **Test.** `a_change_of_user_works_once_a_stack_is_shared` in `tests/tests/threads/libcs_state.rs`.
