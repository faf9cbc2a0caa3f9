# Under `continue`, a signal from within a section did not wake `main`

- **Found by** an independent test of signals.
- **Showed as** a `main` that slept on.
- **Cause.** The sender handles it, since a handler in `main` would wait for the section's stores.
- **Fix.** When the section has ended, `main` gets an echo of the signal, which ends its sleep and runs no handler.
- **Test.** `a_signal_from_within_a_section_that_may_be_discarded_wakes_main` in `tests/tests/threads/signals.rs`.
