# Two threads saw two read-modify-writes in opposite orders

- **Found by** an independent test of atomics.
- **Showed as** the title says, wherever stores are not ordered, and each reader shares a node with a writer.
- **Cause.** Only an exchange was published while the others stood still.
- **Fix.** Every instruction that changes its word is ([950](../950-holds-that-end-with-their-worker.md)).
- **Test.** `so_they_do_any_atomic_change_though_each_shares_a_node_with_a_writer` in `tests/tests/threads/atomics.rs`.
