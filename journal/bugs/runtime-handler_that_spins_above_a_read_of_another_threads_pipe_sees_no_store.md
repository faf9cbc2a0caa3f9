# A handler above a read of another thread's pipe sees no store

- **Found by** an independent test of signals in threads programs.
- **Showed as** a handler that spun on an atomic for ever.
- **Cause.** It ran while the RPC still forbade pauses, and no interrupt is served there.
- **Fix.** Deferred handlers run only once the RPC has been left wholly.
- **Test.** `a_handler_that_spins_sees_and_is_seen_above_a_read_of_another_threads_pipe` in `tests/tests/threads/signals.rs`.
