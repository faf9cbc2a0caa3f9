# A flag that a signal's handler sets while its thread waits on a condition variable is never seen

- **Found by** an independent test of ordered stores.
- **Showed as** the title says. Threads polled for ever for the flag that was to stop them.
- **Cause.** The store was in a private copy, and nothing showed that while a call was in progress.
- **Fix.** A handler's stores are shown as it returns to a wait, which is adjourned for that ([910](../910-waits-that-are-adjourned.md)).
- **Test.** `so_is_the_handler_of_a_single_signal` in `tests/tests/threads/signals.rs`.
