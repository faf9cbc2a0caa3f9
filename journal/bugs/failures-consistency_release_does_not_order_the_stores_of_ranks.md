# `--consistency release` did not order the stores of ranks

- **Found by** an independent test of ordered stores.
- **Showed as** a flag before its data, though ATOMICS.md says that this option always orders them.
- **Cause.** A rank looked only at `LOCKCLOCK_STORES`, and at its loops.
- **Fix.** It looks at the option too. Ranks of C and C++ that name it are slower for that, unless they set `LOCKCLOCK_STORES=unordered`.
- **Test.** `ranks_that_ask_for_release_consistency_have_their_stores_ordered` in `tests/tests/ranks.rs`.
