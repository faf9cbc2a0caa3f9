# A thread's output to a full disk was dropped unnoticed

- **Found by** an independent test of files and output.
- **Showed as** `fflush`, `ferror` and `fclose` of `stdout` all reporting success in `main`.
- **Cause.** The flush at a synchronisation dropped its error, and a thread's own flush marked only its own copy of the stream.
- **Fix.** Both mark `main`'s stream, and the error of a flush that the program did not ask for is given by its next `fflush` or `fclose`.
- **Test.** `a_full_disk_fails_the_calls_that_it_fails_natively` in `tests/tests/threads/endings.rs`.
