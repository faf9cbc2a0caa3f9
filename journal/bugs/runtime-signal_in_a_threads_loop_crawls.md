# A thread that called `signal` in a loop crawled

- **Found by** an independent test of signals.
- **Showed as** a round trip for each call.
- **Cause.** It asked for `main`'s action every time, since actions need no synchronisation.
- **Fix.** After 64 questions a thread keeps the answer, and whoever changes the handler has it forget that. To ask only after a synchronisation would have missed a change that a file tells of.
- **Test.** `a_thread_that_keeps_setting_a_handler_asks_nobody_and_still_sees_changes` in `tests/tests/threads/signals.rs`.
