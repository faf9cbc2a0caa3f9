# Two ranks saw two sequentially consistent stores in opposite orders

- **Found by** an independent test of ranks' atomics.
- **Showed as** rounds in which each of two readers found its own flag set and the other's not, with two ranks to a node.
- **Cause.** A neighbour saw the new value in their common image before the other nodes had heard of it.
- **Fix.** The other ranks stand still while the change is published, as for a thread's store. That is not done in a job that outlives its workers.
- **Test.** `ranks_that_share_a_node_see_two_atomic_stores_in_one_order` in `tests/tests/ranks.rs`.
