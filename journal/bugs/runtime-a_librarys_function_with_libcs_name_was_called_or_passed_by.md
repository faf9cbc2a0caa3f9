# A library's function with one of libc's names was called by the runtime, or passed by

- **Found by** reading what the runtime imports and exports.
- **Showed as** wrong counts with status 0, a plugin's call that reached libc, the wrong version of a function, a job that stopped because a wrapper of `close` touched its globals, and a preloaded library with a copy of its data in each thread.
- **Cause.** The runtime came before every library, knew only seven names, and guessed from a library's imports whether its function was a wrapper.
- **Fix.** The runtime stands just in front of libc, for every name ([2640](../2640-just-in-front-of-libc.md)).
- **Test.** `a_library_that_wraps_libc_gets_the_programs_calls_and_none_of_the_runtimes` and the next in `tests/tests/threads/libcs_state.rs`, and five cases in `tests/privileged/runtime` and `libraries`.
