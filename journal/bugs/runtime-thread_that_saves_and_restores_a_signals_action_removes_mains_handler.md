# A thread that saved and restored an action removed `main`'s handler

- **Found by** an independent test of the passing on of signals.
- **Showed as** a job that died of a signal for which it had a handler.
- **Cause.** The thread's `sigaction` gave its own stale action as the old one, and `main` adopted that when it was put back.
- **Fix.** A thread first asks `main`'s process for the action.
- **Test.** `a_thread_that_saves_and_restores_an_action_keeps_mains_newer_handler` in `tests/tests/command/ending_signals.rs`.
