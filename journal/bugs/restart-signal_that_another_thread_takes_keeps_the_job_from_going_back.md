# A signal that another thread had taken kept the job from going back

- **Found by** a second independent test of this release's fixes.
- **Showed as** status 70 after a machine's death, "the program signalled another program", where a thread had taken `main`'s alarm in `sigsuspend`.
- **Cause** and **fix** are those of [the timer's signal](restart-timers_signal_passed_to_a_thread_keeps_the_job_from_going_back.md).
- **Test.** `a_signal_that_is_passed_between_threads_is_gone_back_over` in `tests/tests/restart.rs`.
