# A rank that closed all its descriptors aborted

- **Found by** an independent test of ranks.
- **Showed as** a panic that did not name the cause.
- **Cause.** The runtime's own were closed too.
- **Fix.** `close`, `closefrom` and `close_range` pass over them.
- **Test.** `threads_and_atomics::advice_and_closing_harm_nothing` in `tests/tests/ranks.rs`.
