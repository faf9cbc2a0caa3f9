# A sequentially consistent store, as GCC before 11 writes it, was seen before its data

- **Found by** an independent test of atomics.
- **Showed as** old data after the flag.
- **Cause.** It is a plain move and then `mfence`. Only the fence trapped, and published both in no order.
- **Fix.** A store that leads straight to a fence traps too, and is ordered first. A plain store in that place pays for that as well.
- **Test.** `a_move_that_a_fence_follows_is_seen_after_earlier_stores_though_others_are_not_ordered` in `tests/tests/threads/atomics.rs`.
