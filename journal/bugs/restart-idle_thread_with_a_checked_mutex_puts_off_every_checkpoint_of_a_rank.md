# A rank whose idle helper waits on a condition with a recursive or error-checking mutex never gets a checkpoint

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A private thread pool or logger whose mutex is not of the default type, as in libraries that check their locks. No fault is needed.
- **Cause.** `crates/preload/src/restart/owners.rs` counts the mutex from `pthread_mutex_lock` to `pthread_mutex_unlock`, and does not see `pthread_cond_wait` release it inside libc.
- **Fix.** A mutex that has been given to a condition wait counts as held only while its lock word says so.
- **Test.** `a_checked_mutex_that_a_wait_has_let_go_puts_no_checkpoint_off` in `tests/tests/revival.rs`.
