# A thread's interval timer kills the job when that thread ends, though SIGALRM has a handler

- **Found by** an independent test of threads programs.
- **Showed as** the title says. A thread installs a handler for `SIGALRM`, starts a periodic `setitimer`, and ends while `main` waits in the join of another thread. No fault, and the default options. The job ends with 142: "the main thread was killed by signal 14". In the control `main` installs the same handler too.
- **Cause.** `before_leaving` in `crates/preload/src/process/timers.rs` now moves the timer to `main`'s process. But `main` learns of a handler only in `settings::follow`, after its next synchronisation. So the timer fires in a process that still has the default action. A pending `alarm` goes the same way.
- **Fix.** The action for `SIGALRM` goes to `main`'s process along with the timer.
- **Test.** `a_timer_that_is_left_to_main_brings_its_handler` in `tests/tests/threads/libcs_state.rs`.
