# A signal that `main` has blocked while it takes free mutexes is still lost to an idle thread

- **Found by** an independent test of the fixes of signals.
- **Showed as** the title says. No fault. `main` blocks SIGALRM during a step in which it often takes a mutex that nobody else uses. Another thread sleeps on a condition variable. That thread is given the signal, its handler's flag never reaches `main`, and the program runs on past its alarm.
- **Cause.** `strays::watch` takes `main` for waiting if `IS_IN_CALL` is set at three looks in a row. That is set for every lock and unlock, and a `main` that takes mutexes spends nearly all its time in those.
- **Fix.** `main` counts as waiting only in a wait, or when it is found in the same call again.
- **Test.** `tests/privileged/runtime/1_signal_that_main_blocks_while_it_takes_mutexes_is_lost_to_an_idle_thread`.
