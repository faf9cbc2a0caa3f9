# A function that returns an AVX vector gives stale data for bytes that are held back

- **Found by** an independent test of the change that entry 820 describes, whose bug it was.
- **Showed as** the title says. Under `continue`, a function loaded four doubles and returned a `__m256d`. One in the upper half had been handed over, and came back as it was before its section.
- **Cause.** The two emulated runs were compared by a list of the registers that can hold a result, which lacked the upper halves.
- **Fix.** There is no list. Except for libc's string functions, the runs must end alike in every register.
- **Test.** `a_vector_that_is_returned_has_what_was_handed_over_in_every_lane` in `tests/tests/threads/failures.rs`.
