# Two signals at once crashed a Rust rank's second thread

- **Found by** an independent test of [the fix for one signal](failures-handler_in_a_rust_ranks_second_thread.md).
- **Showed as** `SIGSEGV`, with no fault, if the thread had not used a region before.
- **Cause.** The kernel puts the frames of all pending signals on Rust's alternate stack of 8 KB before it runs any handler, so the relay came too late to leave that.
- **Fix.** Once a process has joined its job, `sigaltstack` replaces a stack of under 64 KB at once. Each thread of a Rust rank so maps 8 MB of addresses at its start, as it did at its first fault.
  If the kernel blocked other signals for the relay, that could not put the right mask back after a `sigsuspend`.
- **Left.** A thread that is older than the rank's first call. It has a case.
- **Test.** `a_handler_may_touch_a_region_in_a_rust_ranks_new_thread` in `tests/tests/ranks.rs`.
