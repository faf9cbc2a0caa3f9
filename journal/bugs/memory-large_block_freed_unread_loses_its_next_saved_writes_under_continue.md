# Saved writes to a large block are lost, and `calloc` gives old bytes, if a consumer had freed that block unread

- **Found by** an independent test of the five promises.
- **Showed as** the title says. Under `continue`, with `auto` or `release` and no fault. A producer holds an outer mutex while it fills frames of 256 KB (any size from 64 KB) and queues them through an inner mutex with a condition variable. The consumer frees frames without reading them, as when it drops or cancels work. The blocks come back to the producer in the same outer section. `calloc` then gives the old bytes. Stores of the same values are bound to nothing, so after the unlock the next holder finds zeroes there. The job says nothing and ends with 0. In the control the outer mutex is taken only for the last frames.
- **Cause.** `Worker::release` in `crates/protocol/src/worker/mod.rs` sets `sifting.last_unlock` only for a plain mutex, since "any other hand-over holds the outer sections' bytes back, so nobody can store over them". But a discard does not wait for held-back bytes. And `Cache::take_of` in `crates/preload/src/heap/cache.rs` deals a discarded block as `Zeroes` with no `Renew`. So the producer's unreleased bytes still lie on top of the block, and at its unlock they lose to the tombstone, with their old stamps. A post, an atomic or a new thread as the hand-over, and `munmap` as the free, should do the same.
- **Fix.** The worker sifts its open sections' pages after every hand-over, and not only after a plain unlock. That costs a request to the node for each such page that it uses again.
- **Test.** `a_large_block_that_is_freed_unread_comes_back_as_new_to_the_section_that_filled_it` in `tests/tests/threads/failures.rs`.
