# A rank of safe Rust dies of a segmentation fault if it lends a guard's data to a scoped thread, or is ended if a destructor locks during a caught panic

- **Found by** an independent test of the Rust crate.
- **Showed as** the title says. One rank lent `guard.chunks_mut(..)` to scoped threads. Another caught a panic outside any section, on whose way a destructor locked and unlocked.
- **Cause.** The fault's handler overflowed the 8 kB that Rust gives a thread for its handlers. And the guard asked only whether its thread was panicking.
- **Fix.** A thread that faults on a small alternate stack of the program's is given one of the runtime's. A guard ends the rank only for a panic that began while it was held.
- **Test.** `a_rust_rank_may_lend_a_guard_to_threads_and_lock_during_a_panic` in `tests/tests/ranks.rs`.
