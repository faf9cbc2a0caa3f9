# A signal and a death just after a handler was set killed the job

- **Found by** an independent test of signals under `restart`.
- **Showed as** a job that died of SIGUSR1 after going back.
- **Cause.** No warden had seen the handler or passed the signal on, so it was sent as one that may kill.
- **Fix.** A SIGUSR1 or SIGUSR2 from before any incarnation waits for a handler, as one from before the first did. So it does not kill a program that never has one.
- **Test.** `a_warning_that_had_reached_nobody_waits_for_a_handler_that_no_warden_had_seen` in `tests/tests/command/replayed_signals.rs`.
