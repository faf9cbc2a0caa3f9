# A large atomic within a section saved its result, though the holder then died

- **Found by** an independent test of sections under `continue`.
- **Showed as** a record with the new setting and the old version, after `__atomic_load` had stored straight into it.
- **Cause.** The stand-ins for libatomic stored their results while they held the object's lock, whose unlock saved those.
- **Fix.** A result that is shared goes by way of a private buffer, and is stored after that unlock.
- **Test.** `the_result_of_a_large_atomic_goes_with_a_dead_holders_section` in `tests/tests/threads.rs`.
