# An atomic or `volatile` store within `flockfile(stdout)` stopped a marked job

- **Found by** independent tests of the runtime and of the compiler wrappers.
- **Showed as** status 70, where 0.3.1 ran the program.
- **Cause.** The store publishes, so the text so far must be sent, and nothing kept other threads' from coming before the rest.
- **Fix.** The thread reserves standard output, and others wait to send theirs. An earlier fix let them go on while their text waited, and was undone because that could be overtaken or lost.
- **Test.** `a_row_within_flockfile_stays_whole_though_its_thread_stores_to_an_atomic` in `tests/tests/threads/buffers.rs`.
