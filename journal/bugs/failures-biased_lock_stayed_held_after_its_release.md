# With `--run-ahead`, a lock could stay held after its posted release

- **Found by** reading, in search of why a rank "broke the protocol". 0.3.1 has the same code.
- **Showed as** a hang, but only in the simulator: the node took a worker for the holder of a lock that it had unlocked. Its next acquire would have broken the protocol.
- **Cause.** The node committed a posted release, let the next worker in, and only then counted the release. If that revoked a bias whose word had not counted it either, the section passed for open.
- **Fix.** The release is counted before the lock is advanced.
- **Test.** `a_lock_that_is_wanted_as_a_posted_release_is_committed_is_not_left_held` in `crates/sim/tests/scripted/ahead.rs`.
