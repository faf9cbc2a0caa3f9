# A handler that spins after a release store is never seen

- **Found by** an independent test of signals in threads programs.
- **Showed as** a hang.
- **Cause.** A handler's stores were shown only when it returned or made a call.
- **Fix.** A handler that has computed for 64 ms passes them on, and is shown the news.
- **Test.** `a_handler_that_spins_sees_and_is_seen_above_a_read_of_another_threads_pipe` in `tests/tests/threads/signals.rs`.
