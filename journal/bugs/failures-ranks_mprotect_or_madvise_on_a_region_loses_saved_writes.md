# `mprotect` or `madvise` on a region lost saved writes

- **Found by** an independent test of ranks.
- **Showed as** old values or zeroes for the next holder.
- **Cause.** Both reached the kernel, behind the runtime's back.
- **Fix.** Advice, `munmap` and protection are ignored. A rank is stopped if it could be awaiting the faults, or calls `mremap` or maps something in a region's place.
- **Test.** `threads_and_atomics::advice_and_closing_harm_nothing`, `lives::unmapping_loses_nothing`, `a_rank_that_protects_a_region_and_awaits_the_faults_is_stopped` and `a_rank_that_replaces_a_regions_pages_is_stopped` in `tests/tests/ranks.rs`.
