# `MAP_FIXED` over a range that the program has unmapped overwrites a live block from `malloc`

- **Found by** an independent test of shared memory.
- **Showed as** the title says. It maps 96 KB, unmaps them, allocates blocks of about 100 KB, and maps the range again with `MAP_FIXED`. The control does not unmap.
- **Cause.** Mappings and blocks come from one heap, and `replace` in `crates/preload/src/services/mappings/mod.rs` accepts any address in it.
- **Fix.** Mappings of up to 128 KB have size classes of their own, as libc keeps such blocks apart too. `MAP_FIXED` takes a freed block back if its thread still has it, and stops the job otherwise. It costs 3 TB of the addresses for attachments.
- **Test.** `an_unmapped_range_can_be_mapped_again_and_has_no_block_of_mallocs` in `tests/tests/threads/endings.rs`.
