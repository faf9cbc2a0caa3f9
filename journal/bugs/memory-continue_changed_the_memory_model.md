# `--on-failure continue` changed the memory model

- **Found by** an independent test of the documented limits.
- **Showed as** a sum of 800 for 1,200, with no fault and status 0.
- **Cause.** The default of `continue` was `auto`, under which a plain mutex does not pass on what was written under another.
- **Fix.** Every threads program gets `release` by default.
- **Test.** `tests/privileged/memory/2_under_auto_a_mutex_does_not_hand_over…`.
