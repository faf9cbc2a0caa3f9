# A private mapping for reading missed what the program wrote to its file

- **Found by** an independent test of files and mappings.
- **Showed as** lost additions to a table.
- **Cause.** Private mappings were not listed.
- **Fix.** One is listed until `mprotect` allows stores to it. It still does not show what other programs write.
- **Test.** `a_private_mapping_shows_writes_to_its_file_until_it_may_be_stored_to` in `tests/tests/threads/endings.rs`.
