# Under `continue`, a `memfd` could not be sealed after `munmap` within a section

- **Found by** an independent test of the fix for `F_SEAL_FUTURE_WRITE`, which had caused it.
- **Showed as** `EBUSY` from `F_SEAL_WRITE`.
- **Cause.** The unmapping waits for the section's end, and so did the mapping's writable pin.
- **Fix.** That seal first drops the pins of the mappings that only wait to be unmapped.
- **Test.** `a_memfd_that_is_unmapped_in_a_section_can_be_sealed_there` in `tests/tests/threads/endings.rs`.
