# Atomics between Rust ranks lost updates

- **Found by** an independent test of ranks in Rust.
- **Showed as** a count of 100 to 160 for 300, from safe Rust, with status 0.
- **Cause.** Only `liblockclock.so` sets traps. A Rust rank has the runtime in its own executable, whose atomics could not be told from the program's.
- **Fix.** A locked instruction that faults on a region outside any section stops the job. One on a page that a plain store has opened before it is still not seen.
- **Test.** `a_rust_rank_that_counts_by_an_atomic_in_a_region_is_stopped` in `tests/tests/ranks.rs`.
