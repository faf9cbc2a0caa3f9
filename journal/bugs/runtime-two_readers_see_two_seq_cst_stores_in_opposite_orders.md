# Two readers saw two sequentially consistent stores in opposite orders

- **Found by** an independent test of atomics.
- **Showed as** a disagreement in a few of 150 rounds.
- **Cause.** A new value reached each reader at another time.
- **Fix.** A program that polls has all its stores ordered. [Entry 742](../742-ordered-stores.md) has the cost, and what is left. Readers that never poll can still disagree.
- **Test.** `a_program_that_polls_has_its_stores_seen_in_order` in `tests/tests/threads/atomics.rs`. Its story fails only now and then without the fix.
