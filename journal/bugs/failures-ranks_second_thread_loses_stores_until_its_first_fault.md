# A rank's second thread lost stores, as long as it had taken no fault

- **Found by** an independent test of ranks with several threads.
- **Showed as** tens of thousands of lost increments of a word that had one writer, with status 0.
- **Cause.** A copy was closed to stores from its comparison on only once a second thread had made a call or faulted.
- **Fix.** That is done once libc says that the process has had a thread. A rank with idle threads now pays two `mprotect`s for each copy at each call too.
- **Test.** `a_thread_that_has_never_faulted_loses_no_store` in `tests/tests/ranks.rs`.
