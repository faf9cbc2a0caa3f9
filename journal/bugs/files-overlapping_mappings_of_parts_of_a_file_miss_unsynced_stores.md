# A mapping did not show what was stored through an earlier, smaller one

- **Found by** an independent test of files and output.
- **Showed as** 0 for 42, with a warning.
- **Cause.** Each was a copy, unless the later lay within the earlier.
- **Fix.** A writable mapping has [room for the rest of its file](../891-margins-for-a-mapping.md). A file that has grown since is still a known bug.
- **Test.** `two_mappings_of_one_file_agree_or_earn_a_warning` in `tests/tests/threads.rs`, stories `head` and `halos`.
