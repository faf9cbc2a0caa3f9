# After a restart, a rank's stores to a shared mapping that it unprotects never reach the file

- **Found by** an independent test of `restart`.
- **Showed as** the title says. After a restart, `mprotect`, a store and `msync` all succeeded, and the file kept its old bytes.
- **Cause.** `Area::backing` in crates/cli/src/launch/restart/process.rs refuses a shared mapping only if it is writable at that moment, and records no sharing. `write` in crates/preload/src/process/checkpoint/script.rs maps every file again with `MAP_PRIVATE`, from a read-only descriptor. The checkpoint also drops the `Irreversible` record that `rank::consider` made at the `mmap`.
- **Fix.** A checkpoint keeps whether a mapping's stores would reach its file. An `mprotect` that allows them is irreversible, as the `mmap` was.
- **Test.** `a_ranks_shared_mapping_is_still_shared` in `tests/tests/revival.rs`.
