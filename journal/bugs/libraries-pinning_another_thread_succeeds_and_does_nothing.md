# Pinning another thread did nothing

- **Showed as** a thread that kept all its cores.
- **Fix.** The call is carried to that thread's process.
- **Test.** `one_thread_pins_another` in `tests/tests/libraries.rs`.
