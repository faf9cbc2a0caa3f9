# Saved stores to a mapped file were not written by `msync` or `exit`

- **Found by** an independent test of files and output.
- **Showed as** a file of zeroes, though each store's unlock had returned.
- **Cause.** The caller wrote back what it had been shown, which leaves out other locks' writes.
- **Fix.** `msync`, `fsync`, a child's start and the end first wait for a round. At the end every thread also publishes.
- **Test.** `a_file_has_every_saved_store_once_it_is_synced` in `tests/tests/threads/endings.rs`.
