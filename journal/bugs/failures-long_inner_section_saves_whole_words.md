# A dead holder's byte survives, if it shares an 8-byte word with what a long inner section changed

- **Found by** an independent test of nested locks under `continue`.
- **Showed as** the title says. A rank moves 5 between two `int`s under an outer lock, counts 5,000 times elsewhere on that page under an inner one, then once in the `int` beside the first, unlocks that, and is killed. The accounts are then 95 and 100. The control's counter is in another word.
- **Cause.** An inner section was watched for only 2,048 instructions. After that its release took the outer section's bytes in every word that it had changed.
- **Fix.** After those instructions the page becomes a copy that is guarded against stores, so each store is still seen and loads are free ([921](../921-a-ranks-threads-and-long-sections.md)). An inner loop that stores to a page which its outer section has written pays tens of microseconds for each store, and is named after 500,000.
- **Test.** `a_late_store_of_an_inner_section_is_seen_exactly` of `nothing_of_a_section_outlives_its_holder_by_a_stray_store_or_a_long_inner_section` in `tests/tests/ranks.rs`.
