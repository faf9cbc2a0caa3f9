# `mprotect` or `madvise` on a region lost saved writes

- **Found by** an independent test of ranks.
- **Showed as** old values or zeroes for the next holder.
- **Cause.** Both reached the kernel, behind the runtime's back.
- **Fix.** Advice is ignored, and a protection other than reading and writing stops the rank.
- **Test.** `threads_and_atomics::advice_and_closing_harm_nothing` and `a_rank_that_protects_a_region_is_stopped` in `tests/tests/ranks.rs`.
