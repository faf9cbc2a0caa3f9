# A handler's store during an exit in a section overwrote a saved write

- **Found by** an independent test of recorded loads. 0.3.1 passed its case.
- **Showed as** a saved write that was gone, with status 0 and no fault. A rank had exited with 0 within a section, in which a timer's handler stored too.
- **Cause.** Leaving the job discards the section and frees its lock. Handlers still ran during and after that, and their stores counted as unlocked ones.
- **Fix.** The thread that leaves runs no more of the program's handlers, but for those of crashes. Such a signal could natively have come just after the exit.
  Other threads keep theirs, since one of them may be waiting for a signal that it has raised.
- **Test.** `a_handlers_stores_are_discarded_with_the_section_that_an_exit_ends` in `tests/tests/ranks.rs`.
