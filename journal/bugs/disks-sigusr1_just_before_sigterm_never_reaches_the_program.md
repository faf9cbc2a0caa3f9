# A SIGUSR1 just before SIGTERM never reached the program

- **Found by** an independent test of stopping and resuming.
- **Showed as** a handler that ran neither before the stop nor after `--resume`.
- **Cause.** A signal waits 50 ms before it is passed on, and the last checkpoint overtook it.
- **Fix.** That checkpoint is tried again once the signal has been passed on.
- **Test.** `a_warning_just_before_sigterm_is_not_overtaken` in `tests/tests/command/answered_signals.rs`.
