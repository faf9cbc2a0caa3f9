# A signal that came within a pause did not end a `read`

- **Found by** reading the handler of the pause, while mending where other handlers run.
- **Showed as** a read that `alarm` was to time out and that went on waiting.
- **Cause.** The request to pause had interrupted the call, and the kernel had stepped back to make it again. The program's handler then ran before that call, and not within it.
- **Fix.** If a signal whose handler lacks `SA_RESTART` is waiting when the pause ends, the call fails with `EINTR`.
- **Test.** `a_signal_that_comes_in_a_pause_ends_the_read_that_it_would_have_ended` in `tests/tests/revival/pauses.rs`.
