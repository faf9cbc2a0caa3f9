# The runtime called a program's own function that was named `read` or `close`

- **Found by** an independent test of threads programs.
- **Showed as** a hang, or calls that the program had not made.
- **Cause.** The linker exports an executable's function if libc has one of that name, and the loader then gives it to every library.
- **Fix.** The library's constructor points those of its slots at the functions that it was linked with (`base/image/namesakes.rs`). The allocator's stay, and so do all if the executable defines `sigaction`, as a sanitizer or a Rust rank does.
- **Left.** A function of such a name in one of the program's shared libraries is still called, since nothing tells it from a wrapper. A program's own `optind` is libc's too, as natively.
- **Test.** `the_runtime_calls_none_of_the_programs_functions_that_have_libcs_names` in `tests/tests/threads/libcs_state.rs`.
