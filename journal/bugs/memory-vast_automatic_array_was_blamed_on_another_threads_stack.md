# An automatic array of over 16 GB was blamed on another thread's stack

- **Found by** an independent test of Fortran programs.
- **Showed as** a stop with the wrong reason.
- **Cause.** `main` has 16 GB for its stack, and the frame jumped beyond them.
- **Fix.** The job still stops, and names the overflow.
- **Test.** `a_frame_that_reaches_beyond_the_whole_stack_is_named_as_an_overflow` in `tests/tests/threads/memory.rs`.
