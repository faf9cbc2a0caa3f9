# A thread whose window shared a page with an ended thread's could not write it back after a rename

- **Found by** an independent test of the margins of mappings.
- **Showed as** status 70 and "cannot write a mapping back".
- **Cause.** It had joined the other's block, and only that block's opener kept a descriptor.
- **Fix.** A thread that widens a mapping keeps its own.
- **Test.** `two_mappings_of_one_file_agree_or_earn_a_warning` in `tests/tests/threads.rs`, story `renamed-halo`.
