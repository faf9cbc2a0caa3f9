# `MAP_FIXED` over a large unmapped range erased a block of `malloc`

- **Found by** an independent test of shared memory.
- **Showed as** zeroed blocks with status 0, in a program that had told libc to take no block from `mmap`. 0.3.1 stopped the job.
- **Cause.** `malloc` deals such a range again if it is large, or if its thread has more than it keeps. `MAP_FIXED` then took the program to mean that block.
- **Fix.** A thread remembers the blocks that it has unmapped, and `MAP_FIXED` within one that is no mapping now stops the job. It does not at the block's start, where no mapping ever began.
  So a program is also stopped that means the middle of its own block, if that was once its mapping. 0.3.1 stopped it for any block. To keep every such range from `malloc` would use up `--memory`.
- **Left.** A range that another thread has unmapped. One of over 256 MB, if the block begins elsewhere.
- **Test.** `one_that_malloc_has_dealt_again_stops_the_job_unless_the_block_is_meant` in `tests/tests/threads/endings.rs`.
