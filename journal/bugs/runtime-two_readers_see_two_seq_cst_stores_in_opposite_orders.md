# Two readers saw two sequentially consistent stores in opposite orders

- **Found by** an independent test of atomics.
- **Showed as** a disagreement in a few of 150 rounds.
- **Cause.** A new value reached each reader at another time.
- **Fix.** Such a store is published while all other threads stand still, which costs it two more exchanges with every machine. That is not done with `continue`, nor for a read-modify-write other than an exchange, unless [stores are ordered](../742-ordered-stores.md).
- **Test.** `all_readers_see_sequentially_consistent_stores_in_one_order` in `tests/tests/threads/atomics.rs`.
