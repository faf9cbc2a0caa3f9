# `std::cout.tie` held for one thread

- **Found by** an independent reading of the settings.
- **Showed as** a thread's `std::cout` not flushing the stream that `main` had tied to it.
- **Cause.** The tie was not a part of a stream's `Format`.
- **Fix.** It is.
- **Test.** `cxx_locales_hold_for_every_thread` in `tests/tests/threads/libcs_state.rs`.
