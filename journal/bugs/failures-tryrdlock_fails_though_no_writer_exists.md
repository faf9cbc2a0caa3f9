# `pthread_rwlock_tryrdlock` failed though there was no writer

- **Found by** an independent test of lock calls.
- **Showed as** a third of the tries refused, among 16 readers.
- **Cause.** A try took any wait of 50 ms at the gate for a writer.
- **Fix.** Writers count themselves, and a try waits for as long as there is none. That costs each writer two short sections.
- **Test.** `a_try_to_read_fails_only_for_a_writer` in `tests/tests/threads/failures.rs`.
