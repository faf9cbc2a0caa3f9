# A signal that `main` had blocked for a moment went to an idle thread, whose handler set a flag that `main` never saw

- **Found by** an independent test of an earlier fix.
- **Showed as** a program that ran on after its alarm, or hung in `sigsuspend`.
- **Cause.** Any signal that stayed pending in `main`'s process was offered to all threads. One that is asleep in a wait cannot publish what a handler stores.
- **Fix.** While `main` runs or sleeps, only a thread that asks for the signal, by `sigsuspend` or a `signalfd`, is given it. Others are only once `main` waits for other threads or has ended.
  The cost: if `main` blocks a signal for good and never waits so, no other thread's handler runs, as in 0.3.0. And if it blocks one around a long join or wait, an idle thread may still take it.
- **Test.** `a_signal_that_main_puts_off_is_not_lost_to_an_idle_thread` in `tests/tests/threads/one_process.rs`.
