# A SIGHUP with no handler was lost while `main`'s machine was frozen

- **Found by** an independent test of signals and going back.
- **Showed as** a job that ran to its end, where natively it dies.
- **Cause.** A SIGHUP that had been passed on was taken for one that the program had outlived.
- **Fix.** That guess is gone. Where the log has no handler, the signal is fatal.
- **Test.** `one_that_has_no_handler_is_fatal_though_mains_machine_is_frozen` in `tests/tests/command/replayed_signals.rs`.
