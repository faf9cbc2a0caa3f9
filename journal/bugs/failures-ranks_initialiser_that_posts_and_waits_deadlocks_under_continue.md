# A rank's initialiser that posted and waited deadlocked under `continue`

- **Found by** reading the code, and then a program that showed it.
- **Showed as** a job that was stopped as deadlocked, when a `pthread_once` handed data over by a semaphore or a barrier and waited for its reader.
- **Cause.** The initialiser's section held its writes back. A thread saves that section so far at a post or a barrier, as one of its duties, but ranks have none.
- **Fix.** A rank's posts and barriers do so themselves (`before_ranks_handover` in `locks/once.rs`).
- **Test.** `a_post_or_a_barrier_passes_on_what_an_initialiser_has_written_under_continue` in `tests/tests/ranks.rs`.
