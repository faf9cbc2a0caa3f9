# A mapping missed records that threads appended at once

- **Found by** an independent test of files and mappings.
- **Showed as** zeroes in the mapping, where the file had the records.
- **Cause.** The place of a write was taken from the descriptor's offset afterwards, which others had moved.
- **Fix.** The mapping catches up with all between the offsets, or the sizes, before and after the call.
- **Test.** `a_mapping_agrees_with_threads_that_write_one_descriptor_at_once` in `tests/tests/threads/endings.rs`.
