# Once a writer has died, `pthread_rwlock_tryrdlock` fails among mere readers

- **Found by** an independent test of the core.
- **Showed as** `EBUSY` for a fifth of the tries, under `continue`.
- **Cause.** The count of writers has a lock of its own, so a death did not undo it.
- **Fix.** The lock names its writers, and a reader asks whether they live. It has room for six names; a writer beyond those that dies still stays counted. A timed reader does not ask, and believes in a dead writer until a try has.
- **Test.** `a_writer_that_has_died_keeps_no_reader_out` in `tests/tests/threads/failures.rs`.
