# A call of libc's `pause` reached a library's versioned function of that name

- **Found by** an independent test of the fix for [a library's own `close`](runtime-runtime_called_a_shared_librarys_own_function_named_close.md), which had caused it.
- **Showed as** a wrong result with status 0.
- **Cause.** `avoid_libraries` pointed every file's slots at the library's function by name alone. The loader does not give `pause@PLAYER_1` to a file that asks for `pause@GLIBC_2.2.5`.
- **Fix.** Each file gets the first definition whose version does not differ from the one that it asks for (`base/image/versions.rs`). If there is none before libc, its slots and pointers are left alone.
- **Test.** `a_namesake_that_has_a_version_gets_no_calls_that_ask_for_libcs` in `tests/tests/threads/libcs_state.rs`.
