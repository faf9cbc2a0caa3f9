# A thread that took all of a table's locks needed cubic time

- **Found by** a model that tested memory.
- **Showed as** 8.9 s for 3,000 locks, and a quarter of an hour for 20,000.
- **Cause.** Each call listed every copy in every open section. The worker and its node also searched and walked the locks held, several times for each call.
- **Fix.** A page is listed only in the sections that have begun since it last was. Locks are found by a map, and the walks are left out while they could find nothing. A section that only takes locks lets its idle copies go ([3242](../3242-each-dimension-of-a-section.md)).
- **Test.** `threads::long_sections::it_takes_all_of_a_tables_locks`; `long_sections::and_a_lock_that_is_taken_and_kept` in the simulator.
- **Cost.** A section with over 128 copies faults again on its pages after it has taken another lock, as it already did after an inner unlock. A *write* still costs a step for each lock held.
