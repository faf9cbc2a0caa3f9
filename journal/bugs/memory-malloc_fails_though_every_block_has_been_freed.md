# `malloc` failed though every block had been freed

- **Found by** an independent test of the memory model.
- **Showed as** NULL for 34 MB, once 45 threads had each used buffers of many sizes.
- **Cause.** A thread kept up to 256 MB of discarded blocks in each of 48 classes, and they count against `--memory`.
- **Fix.** It keeps a 1,024th of `--memory` in all, or 8 MB, and gives those back before it fails. Larger blocks go through the depot each time.
- **Test.** `threads_do_not_hoard_freed_blocks_of_many_sizes` in `tests/tests/threads/memory.rs`.
