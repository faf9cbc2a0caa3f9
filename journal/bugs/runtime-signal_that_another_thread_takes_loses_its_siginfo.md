# A timer's or child's signal that another thread takes has lost its `siginfo`, so a child that failed has status 0

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault. `main` blocks the signal, and a thread takes it with an `SA_SIGINFO` handler. A timer's `si_value` is 0 for 42, so the usual pointer there is null. For `SIGCHLD`, `si_status` is 0 for 3 and `si_pid` is not the child. `si_code` is `SI_TKILL`. In the control `main` takes the signal.
- **Cause.** `delivery::take_here` keeps only the number, and the value if the code is `SI_QUEUE`. `Sent::deliver` (`base/signals.rs`) then raises it anew by `tgkill`.
- **Fix.** The `siginfo` goes with the signal. A deputy queues it for its process by its own thread's number, which Linux allows for any code.
- **Test.** `a_signal_that_another_thread_takes_keeps_its_information` in `tests/tests/threads/libcs_state.rs`.
