# A `std::call_once` that threw within a section passed that section's writes on to nobody

- **Found by** an independent test of ranks.
- **Showed as** an old value in the next caller.
- **Cause.** `abandon` published only around the open sections, and after it had given its lock up.
- **Fix.** It first hands over as `finish` does.
- **Test.** `a_call_once_that_throws_within_a_section_passes_that_sections_writes_on` in `tests/tests/ranks.rs`.
