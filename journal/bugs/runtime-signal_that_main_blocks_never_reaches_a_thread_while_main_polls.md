# A signal that `main` has blocked reaches no other thread while `main` waits in `poll` or `read`

- **Found by** an independent test of threads programs.
- **Showed as** the title says. `main` blocks a signal and waits on a pipe, to which the handler writes. Another thread has the signal unblocked, and is in `pause`. The handler never runs. In the control `main` does not block it.
- **Cause.** `strays::watch` takes `main` for waiting only while it is in one of the runtime's calls, and `delivery::awaits` counts `sigsuspend` but not `pause`.
- **Fix.** Where stores are ordered, a thread that is in a sleep which a handler ends may take it ([870](../870-who-may-take-a-signal.md)).
- **Test.** `a_signal_reaches_an_idle_thread_while_main_waits_for_input` in `tests/tests/threads/libcs_state.rs`.
