# A file that has code after its data segfaults in a rank, and hangs a threads program

- **Found by** an independent test of libraries.
- **Showed as** a crash at the library's first store to its own global, a job that never ended, or "cannot change its code". BOLT lays files out so.
- **Cause.** To set its traps, the runtime changed the protection of everything from a file's first code to its last.
- **Fix.** Each segment of code is protected by itself.
- **Test.** `a_file_may_have_code_after_its_variables` in `tests/tests/threads/libcs_state.rs`.
