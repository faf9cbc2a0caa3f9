# Atomic increments by ranks lost updates

- **Found by** an independent test of ranks.
- **Showed as** 100 or 200 for 300, with no word.
- **Cause.** Only a threads program had its atomics made to trap.
- **Fix.** A rank in C or C++ has that done when it asks for a region, so its atomics on private memory cost a signal each. A rank in Rust still has none.
- **Test.** `threads_and_atomics::atomics_lose_no_update` in `tests/tests/ranks.rs`.
