# `--resume` took back an atomic's change that a handler had loaded

- **Found by** an independent test of earlier fixes.
- **Showed as** a saved copy of a count, 1, beside a count of 0.
- **Cause.** The ledger heard of a handler's load only at its rank's next unlock, barrier or atomic change. An exit saves what has followed from it too.
- **Fix.** A handler records its load at once, as other code does, if it can make a call and its rank has one thread. With several it could not.
- **Test.** `a_handlers_load_counts_though_its_rank_makes_no_later_call` in `tests/tests/faults/cuts.rs`.
