# A signal that a thread sent to its own program never woke `main`

- **Found by** an independent test of ordinary programs.
- **Showed as** a hang of `main` in `pause`, after a worker's `kill(getpid(), SIGTERM)`.
- **Cause.** The sender took the signal itself unless it had blocked it. POSIX allows that, but Linux prefers `main`.
- **Fix.** A thread first asks whether `main` would take a signal that has a handler. That costs two round trips.
- **Test.** `main_takes_the_signal_that_a_thread_sends_to_the_program` in `tests/tests/threads/signals.rs`.
