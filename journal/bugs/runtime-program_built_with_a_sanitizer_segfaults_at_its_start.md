# A program that is built with a sanitizer dies at its start, and is not told why

- **Found by** an independent test of ordinary programs.
- **Showed as** SIGSEGV, or "the runtime itself touched shared memory", with `-fsanitize=thread`, `address` or `leak`.
- **Cause.** Those runtimes take over `malloc`, `mmap` and threads too, and keep their own memory at fixed addresses.
- **Fix.** Such a threads program is refused before it starts, with the flag to leave out. It still cannot run.
- **Test.** `a_program_with_a_sanitizer_of_memory_or_threads_is_refused` in `tests/tests/threads/libcs_state.rs`.
