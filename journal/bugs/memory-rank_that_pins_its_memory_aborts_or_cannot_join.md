# A rank that pinned its memory aborted, or could not join

- **Found by** an independent test of memory.
- **Showed as** "cannot drop shared pages" after `mlock` on a region, and "cannot join the job" after an early `mlockall`.
- **Cause.** Both reached the kernel, which then refused to drop those pages.
- **Fix.** In C and C++ both succeed and do nothing: `mlock` and `mlock2` on a region, and `mlockall` before the rank has joined too. A Rust rank's still reach the kernel.
- **Test.** `a_rank_may_pin_its_memory` in `tests/tests/ranks.rs`.
