# A program built with `-fno-pie` that took `calloc`'s address stopped when a thread wrote to `main`'s file

- **Found by** an independent test of threads programs.
- **Showed as** status 70: "the runtime itself touched shared memory, at 0x404018".
- **Cause.** To start a deputy, the loader calls `calloc`. It had been given the executable's stub, whose table shares a page with the program's globals. `bypass_stubs` mended only libc and the runtime.
- **Fix.** It also points the loader's `malloc`, `calloc`, `realloc` and `free` past their stubs.
- **Test.** `the_loader_starts_a_deputy_without_the_executables_stub_for_calloc` in `tests/tests/threads/libcs_state.rs`.
