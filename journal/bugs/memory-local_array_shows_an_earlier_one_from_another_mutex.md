# A local array showed an earlier one that had been filled under another mutex

- **Found by** `lockclock-random --only lives`.
- **Showed as** a zero that a thread had stored in `main`'s array, read as the earlier array's byte.
- **Cause.** The earlier bytes stayed with the first mutex. The second thread saw zeroes there, so its stores of zero bound nothing.
- **Fix.** A thread whose stack is shared has the mutexes with bytes there written back before it unlocks another.
- **Test.** `an_earlier_local_array_does_not_show_in_one_that_is_filled_under_another_mutex` in `tests/tests/threads/memory.rs`.
