# Small records that each had a lock were fetched as whole pages for ever

- **Found by** a model that tested the limits.
- **Showed as** a warm section that changed 5 bytes of a histogram, and sent 2,200 to 3,000, where under `entry` it sent 300.
- **Cause.** A page could have 128 spans, of four bytes or more. The other locks' releases were loose, and each write-back voided the page on every node.
- **Fix.** Such a page is sealed, and its cells are bound at their first use ([3421](../3421-sealed-pages.md)). That section sends 289 bytes.
- **Test.** `tests/privileged/limits/2_small_records_that_each_have_a_lock_are_fetched_as_whole_pages_for_ever`, `crates/sim/tests/scripted/cells.rs`, and `cells_of_two_bytes_are_bound_among_cells_that_have_no_lock` in `tests/tests/bindings.rs`.
