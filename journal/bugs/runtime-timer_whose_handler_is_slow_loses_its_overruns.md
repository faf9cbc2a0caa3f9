# A timer whose handler is slow lost its overruns

- **Found by** an independent test of the changes to signal handlers.
- **Showed as** 3,500 ticks and overruns in 10,000 periods.
- **Cause.** Nothing counted the periods for which the timer was postponed, and setting it cleared the count that it had.
- **Fix.** They are added to the first signal after the rest, and to `timer_getoverrun` in a threads program. The cleared count is reckoned from the clock, so the sum is near and not exact: 9,853 of 10,083.
- **Test.** `a_slow_handler_is_told_of_the_periods_that_its_timer_has_skipped` in `tests/tests/threads/libcs_state.rs`.
