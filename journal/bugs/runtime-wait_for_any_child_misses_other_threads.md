# A wait for any child missed another thread's

- **Found by** an independent test of threads programs.
- **Showed as** a hang.
- **Cause.** It slept on the caller's own children first.
- **Fix.** It asks all parents every 10 ms, if another thread has had a child.
- **Test.** `a_wait_for_any_child_finds_those_of_other_threads` in `tests/tests/threads/one_process.rs`.
