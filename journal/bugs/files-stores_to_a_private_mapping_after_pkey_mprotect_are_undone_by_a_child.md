# Stores to a private mapping after `pkey_mprotect` were undone by the wait for a child

- **Found by** an independent test of [an earlier fix](files-private_mapping_misses_what_a_child_writes_to_its_file.md), which had caused it.
- **Showed as** the file's byte in the place of the program's store.
- **Cause.** Only `mprotect` ended a private mapping's following of its file.
- **Fix.** So does `pkey_mprotect`. Without a key it is `mprotect` in every way.
- **Test.** `a_private_mapping_keeps_its_stores_after_pkey_mprotect` in `tests/tests/threads/endings.rs`.
