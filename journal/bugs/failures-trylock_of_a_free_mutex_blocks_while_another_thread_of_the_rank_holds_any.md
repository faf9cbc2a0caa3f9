# `pthread_mutex_trylock` of a free mutex blocks for as long as another thread of its rank holds any other

- **Found by** an independent test of ranks with several threads.
- **Showed as** the title says. `main` held one mutex for 6 s, and a second thread's try of another took those 6 s.
- **Cause.** A rank's threads take turns at sections, and a try waited for its turn.
- **Fix.** The try takes its lock out of turn (entry 821). With `continue` or `--data` it still waits: see `tests/known_bugs/failures/3_trylock_waits_for_another_threads_section_under_continue`.
- **Test.** `a_try_takes_a_free_mutex_while_another_thread_holds_one` and `threads_that_try_count_exactly` in `tests/tests/ranks.rs`.
