# Under `continue`, a mapping was not written back for a sign within a section

- **Found by** a review of the limits that the documents admitted.
- **Showed as** a reader that found the old byte, with status 0.
- **Cause.** A section that must stay whole gave no sign, took none, and kept no child or other locker in step.
- **Fix.** It does all of those, and its bytes are taken back if its thread dies ([2180](../2180-signs-in-handlers-and-sections.md)).
- **Test.** `a_sign_follows_the_stores_of_a_section_that_must_stay_whole` and `a_death_takes_back_what_its_sections_signs_had_brought_to_the_file` in `tests/tests/threads/mapped_signs.rs`.
