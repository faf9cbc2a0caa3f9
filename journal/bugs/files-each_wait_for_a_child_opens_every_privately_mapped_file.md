# Each wait for a child opened every privately mapped file

- **Found by** an independent test of [an earlier fix](files-private_mapping_misses_what_a_child_writes_to_its_file.md), which had caused it.
- **Showed as** 40 children that took 4 to 5.5 s beside 2,000 mappings, and 0.3 s without.
- **Cause.** Each mapping's lock was taken, and its file opened, only to find the file unchanged.
- **Fix.** One `statx` by name decides, with no lock but the list's. A time of change that has fractions of a second is trusted after 0.1 s.
- **Cost.** That `statx`, and a pass over a file that has changed ([1210](../1210-following-private-mappings.md)).
- **Test.** `the_wait_for_a_child_opens_no_privately_mapped_file_that_is_unchanged` in `tests/tests/threads/endings.rs`.
