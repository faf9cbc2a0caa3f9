# A signal handler that needs a page waits for ever, while its thread waits at a barrier

- **Found by** an independent test of signals.
- **Showed as** the title says. `main` signals a thread that is at a barrier, and comes there itself only once the handler has run. The control's handler touches no shared memory.
- **Cause.** A worker has one request at a time, and an arrival could not be adjourned.
- **Fix.** A wait at a barrier can be adjourned, while its arrival stays counted ([910](../910-waits-that-are-adjourned.md)).
- **Test.** `barriers_that_handlers_adjourn_are_passed_once_and_in_step` and `a_handlers_atomics_work_in_every_wait_though_stores_are_not_ordered` in `tests/tests/threads/signals.rs`.
