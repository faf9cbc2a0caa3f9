# A flag that a handler set at a barrier was seen by its own thread alone when the barrier opened

- **Found by** an independent test of signals.
- **Showed as** a team that split at its time limit, though the signal had come long before the last arrival.
- **Cause.** The store was in a private copy, made after its thread had published and arrived.
- **Fix.** It is shown as the handler returns ([910](../910-waits-that-are-adjourned.md)). As on one machine, such a program still races if the signal comes just as the barrier opens, and here that moment lasts some round trips.
- **Test.** `so_is_the_handler_of_a_single_signal` in `tests/tests/threads/signals.rs`.
