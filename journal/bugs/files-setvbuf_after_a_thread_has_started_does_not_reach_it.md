# `setvbuf` did not reach threads that had already started

- **Found by** an independent test of ordinary programs.
- **Showed as** whole lines of an OpenMP thread that a crash lost.
- **Cause.** The mode was passed on only when a thread was created.
- **Fix.** It is a setting, which threads follow when they synchronise.
- **Test.** `the_buffering_of_standard_output_is_the_whole_programs` in `tests/tests/threads/endings.rs`.
