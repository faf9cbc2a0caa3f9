# `-fno-atomic-volatile` was refused in a response file

- **Found by** an independent test of the compiler wrappers.
- **Showed as** the compiler's complaint about an unknown option.
- **Cause.** The wrapper looked only at its own arguments.
- **Fix.** It reads response files too, and gives the compiler a copy of one that has its options.
- **Test.** `a_response_file_may_ask_for_that` in `tests/tests/compiler/accesses.rs`.
