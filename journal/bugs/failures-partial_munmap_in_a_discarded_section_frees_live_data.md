# A partial `munmap` outlived its discarded section

- **Found by** an independent test of the five promises.
- **Showed as** zeroes in memory that was still in use.
- **Cause.** The mapping's count of pages was saved under its own lock, at once.
- **Fix.** An unmapping within such a section waits until the program holds no lock.
- **Test.** `an_unmapping_is_discarded_with_its_section` in `tests/tests/threads/failures.rs`.
