# Under `--consistency auto`, a signal that `main` blocks while it polls a pipe reaches no other thread

- **Found by** an independent test of signals.
- **Showed as** the title says. `main` blocked a signal and polled a pipe, to which the handler was to write in an idle thread.
- **Cause.** A blocked signal was passed only to a thread that could show what its handler stored, which one with unordered stores could not.
- **Fix.** A process that has been passed a signal publishes after each handler, and before a handler's write to a pipe ([910](../910-waits-that-are-adjourned.md)).
- **Test.** `a_signal_reaches_an_idle_thread_while_main_waits_for_input` in `tests/tests/threads/libcs_state.rs`.
