# A handler's atomic aborted a rank that was unlocking

- **Found by** an independent test of ranks.
- **Showed as** a panic with `NotHeld`, and status 134.
- **Cause.** The handler looked up the section to cut while the unlock was in progress. Its first call then let that end.
- **Fix.** `cuts::before_saving` makes a call first, if it has interrupted one.
- **Test.** `a_handlers_atomic_may_interrupt_an_unlock` in `tests/tests/faults/cuts.rs`.
