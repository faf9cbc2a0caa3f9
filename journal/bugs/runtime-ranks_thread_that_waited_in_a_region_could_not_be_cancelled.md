# A rank's thread that waited in a region could not be cancelled

- **Found by** an independent test of locks.
- **Showed as** a join that never returned.
- **Cause.** The runtime's waits were no cancellation points.
- **Fix.** A cancellation ends such a wait as a deadline would, and libc then acts on it, with the mutex held again.
- **Test.** `a_thread_that_waits_can_be_cancelled` in `tests/tests/ranks/waiting_threads.rs`.
