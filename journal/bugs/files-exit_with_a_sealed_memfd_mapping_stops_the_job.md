# A store to a mapping of a sealed `memfd` stopped the job

- **Found by** an independent test of files and mappings.
- **Showed as** status 70, "cannot write a mapping back (Operation not permitted)", at the exit or at a read of the file.
- **Cause.** A write-back made a new writable mapping, which `F_SEAL_FUTURE_WRITE` forbids.
- **Fix.** A `memfd` that can be sealed is really mapped from the start, and once it is sealed the stores go through that (`pins.rs`).
- **Test.** `stores_reach_a_memfd_that_is_sealed_against_later_mappings` in `tests/tests/threads/endings.rs`.
