# A repeating timer never ticks again after the job has gone back

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** a program that got no more SIGALRM, and ended with 0.
- **Cause.** Linux winds `ITIMER_REAL` up again only when its signal is taken. Until then it reads as having no time left, and to set that calls it off. A timer that moved to another thread had the same fault.
- **Fix.** Such a timer is set to its period.
- **Test.** `a_repeating_timer_that_has_just_run_out_goes_on_after_a_restart` in `tests/tests/revival.rs`, and `a_repeating_timer_that_has_just_run_out_can_be_moved_to_another_thread` in `tests/tests/threads/signals.rs`.
