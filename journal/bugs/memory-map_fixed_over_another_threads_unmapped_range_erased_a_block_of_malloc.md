# `MAP_FIXED` over a range that another thread had unmapped erased a block of `malloc`

- **Found by** the mending of [the same for one thread](memory-map_fixed_over_a_large_unmapped_range_erased_a_block_of_malloc.md), which left a case.
- **Showed as** zeroed blocks with status 0, in a program that had told libc to take no block from `mmap`. 0.3.1 stopped the job.
- **Cause.** Only the thread that had unmapped a block remembered that.
- **Fix.** The depot has a flag for each such block. A thread sets those of its own before it gives any block back, and before its `malloc` deals one of them. That is at most one more visit for each block and thread.
  To set it in `munmap` would have added a lock to most such calls. `MAP_FIXED` within a block of `malloc` now makes a visit too.
- **Left.** A range of over 256 MB, if the block begins elsewhere.
- **Test.** `one_that_another_thread_has_unmapped_stops_the_job_too` in `tests/tests/threads/endings.rs`.
