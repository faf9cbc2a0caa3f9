# Signals that waited for their handler after going back became one

- **Found by** an independent test of signals under `restart`.
- **Showed as** a handler that ran once in place of 40 times.
- **Cause.** A worker has room for one that waits, and the warden sent the next as soon as the kernel had none.
- **Fix.** The board shows that one waits, and the warden keeps the next until then.
- **Test.** `several_that_wait_for_the_handler_do_not_become_one` in `tests/tests/command/replayed_signals.rs`.
