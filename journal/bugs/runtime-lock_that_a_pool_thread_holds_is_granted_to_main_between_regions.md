# `main` was granted a lock that a thread of its team held

- **Found by** an independent test of OpenMP.
- **Showed as** two holders of one mutex.
- **Cause.** Between regions `main`'s locks are elided, and nothing checked that the others held none.
- **Fix.** A member that leaves a region with a lock held ends all eliding.
- **Test.** `locks_that_a_team_keeps_hold_between_regions` in `tests/tests/openmp.rs`.
