# The signal of a thread's `alarm`, timer or child is lost, if that thread blocks it or has ended

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault. In the pattern that POSIX recommends, all threads block the signals and one waits for them. If a worker calls `alarm` or starts a child, the waiter never gets `SIGALRM` or `SIGCHLD`. If a thread arms a `timer_create` timer or starts a child, and then ends, `main`'s handler never runs. Nothing is said. With `sigwait` or `pause` the job hangs. In the control `main` causes the signal.
- **Cause.** The signal is pending in that thread's process. `strays::watch` looks only in `main`'s, and `delivery::wait_in_main` waits only there. `timers::before_leaving` hands on only the interval timer.
- **Fix.** A process whose thread has made a timer or a child passes their blocked signals on to `main`'s, and stays after its thread while a timer is armed ([831](../831-signals-flags-and-futexes.md)).
- **Test.** `the_signals_of_a_threads_timers_and_children_are_the_programs` in `tests/tests/threads/libcs_state.rs`.
