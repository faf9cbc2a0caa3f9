# A child of `fork` spins for ever at a condition at which its parent has waited

- **Found by** a model that tried to break a new fix.
- **Showed as** hang: see the case for its trigger.
- **Cause.** Since `aa1841c2` a waiter leaves its mutex's name in the variable's second word, which is glibc's `__g1_start`. The child's waits go to glibc, which takes them for members of a group that has been closed, and returns without the `futex` call at which the job would stop. `by_libc` in `crates/preload/src/locks/inherited.rs` guards signals against such words, but not waits.
- **Fix.** A child's wait clears that word first.
- **Test.** `tests/privileged/runtime/3_child_of_fork_spins_for_ever_at_a_condition_that_its_parent_has_waited_for`.
