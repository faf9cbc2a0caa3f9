# `ppoll`, `pselect` and `epoll_pwait` did not take a signal that was pending for the program

- **Found by** a second reading of [the passing on of signals](../831-signals-flags-and-futexes.md).
- **Showed as** an event loop that never got its signal, even that of its own timer once that had been passed on.
- **Cause.** Only `sigsuspend` counted as asking for a signal.
- **Fix.** These count too. They make an RPC only for a signal that has been offered.
- **Test.** `an_event_loop_that_unblocks_a_signal_is_given_it` in `tests/tests/threads/signals.rs`.
