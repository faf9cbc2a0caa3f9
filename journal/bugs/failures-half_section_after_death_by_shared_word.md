# Half a section outlived its holder, if it shared a word with an inner lock's data

- **Found by** an independent test of the five promises.
- **Showed as** accounts of 95 and 100, one of which lay beside a counter of the inner lock.
- **Cause.** Comparing cannot see how wide a store was, so an inner release took the outer section's bytes in every word that it changed.
- **Fix.** An inner section's stores to such pages are [trapped and decoded](../710-writes-that-are-held-back.md), for up to 2,048 instructions. A longer one still takes whole words.
- **Test.** `an_inner_unlock_saves_the_bytes_that_it_stored_to_and_not_their_neighbours` in `tests/tests/threads.rs`.
