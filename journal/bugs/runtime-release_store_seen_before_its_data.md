# A release store was seen before its data

- **Found by** an independent test of atomics.
- **Showed as** old data after a polled flag, in half of all rounds.
- **Cause.** The store is a plain move. The flag's page was fetched fresh, while the reader kept its old copy of the data.
- **Fix.** A program that polls has all its stores ordered. [Entry 742](../742-ordered-stores.md) has the cost, and what is left.
- **Test.** `a_program_that_polls_has_its_stores_seen_in_order` in `tests/tests/threads/atomics.rs`.
