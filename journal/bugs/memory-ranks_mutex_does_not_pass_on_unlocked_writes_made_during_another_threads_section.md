# A rank's mutex did not pass on unlocked writes that were made during another thread's section

- **Found by** an independent test of ranks with several threads.
- **Showed as** a buffer of zeroes behind a flag that was set under a mutex, with status 0.
- **Cause.** Those writes were bound to the other thread's lock, and under `auto` a plain mutex leaves such writes behind.
- **Fix.** Under `auto`, each unlock of a rank publishes once a second thread has used a region. Such a rank's sections cost what they do under `release`.
- **Test.** `a_mutex_passes_on_what_was_stored_during_anothers_section` in `tests/tests/ranks.rs`.
