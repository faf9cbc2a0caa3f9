# A timer that is set again reports the overruns of its last use

- **Found by** an independent test of threads programs. No release had it.
- **Showed as** some 30 overruns of a timer that fired once.
- **Cause.** The periods for which a timer had been postponed were kept for its next signal, though the program had set it meanwhile.
- **Fix.** They are forgotten when the thread that has made the timer sets or deletes it. They still stay if another thread does, and in a rank.
- **Test.** `a_timer_that_is_set_again_has_no_overruns_of_its_last_use` in `tests/tests/threads/libcs_state.rs`.
