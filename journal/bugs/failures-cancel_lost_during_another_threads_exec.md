# A rank's `pthread_cancel` was lost while another of its threads was in an `exec` that failed

- **Found by** an independent test of ranks.
- **Showed as** a cancelled thread that slept on, so that its join never returned.
- **Cause.** A rank ignores the signal of interrupts during an `exec`, and libc cancels by the same one. To ignore it also discards it where it is pending.
- **Fix.** `pthread_cancel` waits until no `exec` is under way. The next `exec` waits for it, and until each running thread has taken the signal.
  As read, one is still lost if its thread sleeps with the signal blocked just as an `exec` begins, as when it stands still for another rank's atomic.
- **Test.** `interrupted::threads_are_cancelled_while_another_fails_to_exec` in `tests/tests/ranks.rs`.
