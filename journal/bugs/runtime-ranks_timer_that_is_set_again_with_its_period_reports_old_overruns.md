# A rank's timer that was set again with its period reported the overruns of its last use

- **Found by** an independent test of ranks.
- **Showed as** a first tick with dozens of overruns.
- **Cause.** The runtime had postponed the timer, and did not see that it was set again.
- **Fix.** A rank without a region has no timer postponed, since nothing slows its handlers. One with a region has stand-ins for `timer_settime` and `timer_getoverrun`. A rank in Rust has none, and still tells a new use only by its period.
- **Test.** `a_timer_that_is_set_again_has_no_overruns_from_its_last_use` in `tests/tests/ranks/unwatched.rs`.
