# A thread parses "2,5" as 2, since `std::locale::global` held for `main` alone

- **Found by** an independent test of threads programs.
- **Showed as** the title says. `main` sets a global locale with a decimal comma, and creates a thread that parses a number. The control parses in `main`.
- **Cause.** Libstdc++'s globals are private, and `crates/preload/src/base/iostreams.rs` only warns.
- **Fix.** The global locale and those of the standard streams are settings. Such a locale is never destroyed once there are threads ([830](../830-libcs-state.md)).
- **Test.** `cxx_locales_hold_for_every_thread` in `tests/tests/threads/libcs_state.rs`.
