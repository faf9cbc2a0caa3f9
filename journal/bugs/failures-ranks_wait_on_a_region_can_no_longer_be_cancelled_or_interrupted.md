# A rank's wait on a region could not be cancelled or interrupted

- **Found by** an independent test of this release's fixes.
- **Showed as** a hang in joining a thread that was cancelled in `poll`, and `ETIMEDOUT` for `EINTR` from a futex.
- **Cause.** The stand-ins in `trap/wrappers.rs` made raw system calls, which are no cancellation points, and the futex's loop did not look for signals.
- **Fix.** A call that waits is made by libc's own function, with the private copies. A cancelled call's copies are never freed. A timed futex wait ends with `EINTR` once a signal has been relayed; one without a time still returns as if woken.
- **Test.** `a_wait_on_a_region_may_be_called_off` in `tests/programs/ranks/files.c`.
