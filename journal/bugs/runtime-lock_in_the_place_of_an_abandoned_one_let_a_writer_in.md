# A read-write lock in the place of an abandoned one let a writer in

- **Found by** an independent test of the runtime.
- **Showed as** a write lock that succeeded beside a reader.
- **Cause.** The thread still had its record of the old hold, so its read lock took no seat.
- **Fix.** Setting a read-write lock or a spin lock up gives the caller's old hold up. A thread also does so when a read-write lock shows no trace of its hold, as after an assignment.
- **Test.** `failures::a_lock_in_the_place_of_one_that_was_abandoned_is_a_new_one`.
