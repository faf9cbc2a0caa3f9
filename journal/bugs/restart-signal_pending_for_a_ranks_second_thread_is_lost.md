# A signal that is pending for a rank's second thread is lost in a restart

- **Found by** an independent test of `restart`.
- **Showed as** the title says. After a restart the thread waited in `sigwait` for ever.
- **Cause.** `Surroundings::capture` in crates/preload/src/process/checkpoint/surroundings.rs calls `rt_sigpending` in the first thread alone. That gives its own signals and the process's, but not those of other threads, and `threads::halt` records none.
- **Fix.** Each thread that is halted adds its own pending signals to those that put a checkpoint off.
- **Test.** `a_signal_that_is_pending_for_a_ranks_second_thread_puts_checkpoints_off` in `tests/tests/revival.rs`.
