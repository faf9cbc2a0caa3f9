# An atomic object of over a page aborted its rank

- **Found by** a new test of the ledger.
- **Showed as** "no operand is longer than a page".
- **Cause.** The search for held-back bytes was made for operands of instructions.
- **Fix.** The object is searched a page at a time.
- **Test.** The story `huge` of `a_change_whose_old_value_is_not_known_bars_the_lock_too` in `tests/tests/faults/cuts.rs`.
