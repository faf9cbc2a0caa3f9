# `iconv_close` of another thread's converter stopped a program that wraps `malloc`

- **Found by** an independent test of threads programs.
- **Showed as** "the runtime itself touched shared memory".
- **Cause.** A deputy closes the converter. The module that libc had loaded for it called the program's `free`, and no stub.
- **Fix.** `iconv_open` gives the stubs to those modules too.
- **Test.** `a_thread_closes_anothers_converter_though_free_is_wrapped` in `tests/tests/threads/libcs_state.rs`.
