# `omp atomic x *= 2` was lost in a function that also had an atomic addition

- **Showed as** 1 for 16, with status 0.
- **Cause.** GCC doubles by adding a register to itself. The wrapper took that for the function's proved addition, and posted the identity.
- **Fix.** No addition is posted from a function whose loops multiply by a constant, nor any of a register to itself.
- **Test.** `only_relaxed_updates_that_commute_and_whose_results_are_unused` in `tests/tests/compiler/posting.rs`.
