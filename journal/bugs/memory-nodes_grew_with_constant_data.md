# Nodes grew with constant data

- **Found by** an independent test of scale and exhaustion.
- **Showed as** a node's heap that went from 329 to 733 MB in 15 minutes under `auto`, and faster with nested locks.
- **Cause.** Each lock kept all that had ever been written under it, and each page its stamps, until a barrier. A worker's floor moved only at a question to the registry.
- **Fix.** A home that keeps much in vain asks for a round, and a worker's floor follows its sections ([1823](../1823-rounds-without-barriers.md)).
- **Test.** `a_buffer_that_passes_from_lock_to_lock_fills_no_node` in `tests/tests/ranks/many_locks.rs`.
