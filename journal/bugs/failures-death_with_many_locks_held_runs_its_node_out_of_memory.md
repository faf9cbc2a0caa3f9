# A death with many locks held ran its node out of memory

- **Found by** an independent test of the five promises.
- **Showed as** a second machine lost with the first worker.
- **Cause.** Each abandoned lock was given its own copy of the bytes that had been saved through another.
- **Fix.** If more than two are owed any, the node first writes the dead worker's locks back.
- **Test.** `a_section_is_not_copied_for_each_lock_that_its_dead_worker_held` in `crates/sim/tests/scripted/promises.rs`.
