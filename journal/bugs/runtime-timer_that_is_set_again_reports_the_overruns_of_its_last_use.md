# A timer that is set again reports the overruns of its last use

- **Found by** an independent test of threads programs. No release had it.
- **Showed as** some 30 overruns of a timer that fired once.
- **Cause.** The periods for which a timer had been postponed were kept for its next signal, though the program had set it meanwhile.
- **Fix.** They are forgotten when any thread sets or deletes the timer, and when its period is found to have changed. They still stay if a rank sets the same period again, which is a known bug.
- **Test.** `a_timer_that_is_set_again_has_no_overruns_of_its_last_use` and `nor_has_a_timer_such_overruns_if_another_thread_or_a_rank_sets_it` in `tests/tests/threads/libcs_state.rs`.
