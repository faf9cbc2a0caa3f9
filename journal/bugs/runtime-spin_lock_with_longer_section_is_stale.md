# A spin lock lost increments if its section made a system call

- **Found by** an independent test of atomics.
- **Showed as** 5% of the increments missing.
- **Cause.** The lock that an exchange keeps went at that call, and the plain store that gave the spin lock back then travelled apart from the data.
- **Fix.** A program that polls has all its stores ordered. [Entry 742](../742-ordered-stores.md) has the cost, and what is left.
- **Test.** `a_program_that_polls_has_its_stores_seen_in_order` in `tests/tests/threads/atomics.rs`.
