# No handler ran while its thread waited for the lock of a stream

- **Found by** an independent test of signals.
- **Showed as** a timeout that never came.
- **Cause.** The deputy slept in libc's `flockfile`, which no signal ends.
- **Fix.** For a read or a `flockfile`, it sleeps on the lock's word, where it can be interrupted, and the visit is made again.
- **Test.** `a_handler_runs_while_its_thread_waits_to_read_or_lock_a_stream` in `tests/tests/threads/signals.rs`.
