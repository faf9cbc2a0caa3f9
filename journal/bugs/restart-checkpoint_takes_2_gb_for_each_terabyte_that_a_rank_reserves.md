# A checkpoint takes 2 GB of the warden's memory for each terabyte of addresses that a rank has merely reserved

- **Found by** an independent test of `restart`.
- **Showed as** the title says. A rank had reserved 16 TB, and its warden began to fill 32 GB.
- **Cause.** `written` in crates/cli/src/launch/restart/process.rs reads `pagemap` for a whole mapping at once, with 8 bytes for each page, outside the `Budget`.
- **Fix.** The list of pages is read in pieces, and not at all for a vast mapping that has none.
- **Test.** `mappings_that_take_no_memory_take_none_in_a_checkpoint_or_after_it` in `tests/tests/revival.rs`.
