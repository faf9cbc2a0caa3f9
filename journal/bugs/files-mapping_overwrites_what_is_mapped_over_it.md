# A mapping for reading overwrote what had been mapped over a part of it

- **Found by** reading the code.
- **Showed as** the file's bytes in place of the program's stores.
- **Cause.** It caught up on all its pages, also after `MAP_FIXED` had taken some.
- **Fix.** Those pages are marked, and left alone.
- **Test.** `a_mapping_leaves_alone_what_has_been_mapped_over_it` in `tests/tests/threads/endings.rs`.
