# C++'s standard streams were not flushed at exit

- **Found by** an independent test of files and output.
- **Showed as** nothing from `std::clog`, `std::wcout`, or a `std::cout` that had been given a file's buffer.
- **Cause.** The runtime's own `ios_base::Init` kept the library's count above zero, and its stand-in knew only `std::cout`'s own buffer.
- **Fix.** `exit` empties the buffers of all six, but for one on the stack of a `main` that has returned.
- **Test.** `the_standard_streams_of_cxx_are_flushed_as_the_program_ends` in `tests/tests/threads/endings.rs`.
