# `malloc` dealt a large range that had just been unmapped

- **Found by** an independent test of the documented limits.
- **Showed as** a block that turned to zeroes when the program mapped that range again with `MAP_FIXED`.
- **Cause.** Mappings of more than 120 KB share their classes with `malloc`. libc keeps the two apart up to 32 MB, once it has raised its threshold.
- **Fix.** While such a block is in its thread's stock, only a mapping is given it, unless memory is exhausted. One that has gone to the depot can still be dealt.
- **Test.** `a_large_range_that_has_just_been_unmapped_has_no_block_of_mallocs` in `tests/tests/threads/endings.rs`.
