# A deadlock among futex locks, such as Rust's, is never reported

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Two threads take two futex locks in opposite orders, with untimed waits. The control uses pthread mutexes, and is stopped after 10 s.
- **Cause.** `wait` in `crates/preload/src/atomics/futex.rs` gives every wait a deadline of 250 ms, and timed waits never count as blocked.
- **Fix.** After five seconds of waits in vain, the waiter has every thread give up its stale pages, and then waits with no deadline.
- **Test.** `a_deadlock_among_futexes_is_reported` in `tests/tests/threads/libcs_state.rs`.
