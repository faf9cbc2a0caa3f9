# A flag that a rank's handler stored during a `read` was never seen

- **Found by** an independent test of atomics between ranks.
- **Showed as** a hang.
- **Cause.** The kernel took the call up again with no trap, so nothing showed the store.
- **Fix.** A rank that takes interrupts runs its handlers as a thread does, and shows their stores as they return into a wait. It has no alarm, so a store that falls in the rest after another's showing waits for the next handler or call.
- **Test.** `are_shown_by_a_handler_that_returns_into_a_read` in `tests/tests/ranks.rs`.
