# Two threads of a rank lost increments under a mutex

- **Found by** an independent test of ranks.
- **Showed as** a wrong count, and a warning that a mutex was locked twice.
- **Cause.** A rank is one worker, so each thread counted as the holder of the other's lock.
- **Fix.** They take turns at sections (`runtime/turns.rs`). A copy is closed to stores between its comparison and the end of that call, which costs such a rank two system calls for each.
- **Test.** `threads_and_atomics::two_threads_take_turns` in `tests/tests/ranks.rs`.
