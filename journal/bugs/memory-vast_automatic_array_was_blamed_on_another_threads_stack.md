# An automatic array of over 16 GB stopped the job

- **Found by** an independent test of Fortran programs.
- **Showed as** a stop that blamed another thread's stack.
- **Cause.** `main` had 16 GB for its stack, and the frame jumped beyond them.
- **Fix.** Its stack may be as large as `--memory`, up to 1 TB. A frame beyond that is named as an overflow.
- **Test.** `mains_frames_may_fill_the_jobs_memory_and_larger_ones_are_named_as_an_overflow` in `tests/tests/threads/memory.rs`.
