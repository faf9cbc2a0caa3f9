# Ranks that reached lockclock through a library lost updates under its mutexes

- **Found by** an independent test of ranks.
- **Showed as** a sum of 100 for 300, or a stop with a false reason.
- **Cause.** libc came first in the loader's order, so its locks were used.
- **Fix.** The rank's files are bound again, to our functions ([760](../760-binding-a-rank-again.md)). C code in a Rust rank is stopped when it takes a lock in a region.
- **Test.** `ranks_work_alike_when_only_a_library_of_theirs_needs_lockclock`, `python_ranks_that_load_lockclock_with_ctypes_lose_no_update` and `a_rust_rank_that_takes_libcs_lock_in_a_region_is_stopped` in `tests/tests/ranks.rs`.
