# A large mapping missed a store to another program's mapping

- **Found by** an independent test of mapped files.
- **Showed as** an old byte after a lock on another file, with status 0.
- **Cause.** Beyond its budget, catching up went by the file's time, which a store to a page that is already dirty leaves alone.
- **Fix.** The time is trusted only after a search of `/proc` has found no other mapping for writing ([2180](../2180-signs-in-handlers-and-sections.md)).
- **Test.** `so_it_does_a_store_that_leaves_the_files_time_alone` in `tests/tests/threads/mapped_signs.rs`.
