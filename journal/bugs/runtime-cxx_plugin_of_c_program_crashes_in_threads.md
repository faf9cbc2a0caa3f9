# A C program's C++ plugin crashed in other threads

- **Found by** an independent test of libraries.
- **Showed as** a segmentation fault in `std::cout`.
- **Cause.** C++'s streams were set up only as a worker started, when it had no libstdc++ yet.
- **Fix.** That is tried again after each load, and the thread then follows the others' formats.
- **Test.** `a_plugin_may_bring_the_first_cpp_into_a_program` in `tests/tests/libraries.rs`.
