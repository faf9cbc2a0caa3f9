# Ranks that reached lockclock through a library lost updates under its mutexes

- **Found by** an independent test of ranks.
- **Showed as** a sum of 100 for 300, or a stop with a false reason.
- **Cause.** libc came first in the loader's order, so its locks were used.
- **Fix.** Such a rank is stopped with the remedy, if the library that needs lockclock takes locks. One that takes none runs.
- **Test.** `a_rank_whose_locks_would_be_libcs_is_stopped` in `tests/tests/ranks.rs`.
