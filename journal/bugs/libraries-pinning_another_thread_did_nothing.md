# Pinning another thread succeeded and did nothing

- **Found by** an independent test of libraries.
- **Showed as** a thread that kept all its cores.
- **Cause.** The call was made only for a thread of the caller's own process.
- **Fix.** It is carried to that thread's process, and so is `pthread_getaffinity_np`. Cores that its machine lacks are still no error.
- **Test.** `one_thread_pins_another` in `tests/tests/libraries.rs`.
