# A rank that exited with 0 lost its unlocked writes, if another of its threads was in a section

- **Found by** an independent test of ranks with several threads.
- **Showed as** a result of 0 for 42 after a barrier, with status 0.
- **Cause.** What other threads store during a section is bound to it, and an exit discards the open sections.
- **Fix.** An exit with 0, a `quick_exit` or an `exec` first waits until those sections have been saved once. If that takes ten seconds, and another thread has been seen to store, the job stops with the reason. If none has, the section is discarded after three, with a warning.
- **Test.** `an_exit_keeps_what_was_stored_during_anothers_section` and `a_rank_that_ends_beside_an_endless_section_is_stopped` in `tests/tests/ranks.rs`.
