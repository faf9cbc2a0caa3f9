# Scattered stores took hours for a second's work

- **Found by** an independent test of ordered stores.
- **Showed as** a hash table of 32 MB that never got filled, and a transposition that took 361 s.
- **Cause.** A worker showed its stores, and gave up its pages, at 1,024 copies and after 64 ms of computing. Nearly every store was then a fault.
- **Fix.** Pages that must be [regained](../812-scattered-stores.md) earn room and time. Such a thread uses more memory, and others wait longer for its stores and pages.
- **Test.** `stores_that_are_scattered_over_many_pages_come_to_an_end` in `tests/tests/threads/atomics.rs`.
