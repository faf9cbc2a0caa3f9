# A read-write lock kept its writer across `--resume`

- **Found by** an independent test of ranks.
- **Showed as** tries and timed read locks that failed among mere readers.
- **Cause.** The lock's bytes name its writers, and the resumed job had a living rank of that number.
- **Fix.** Workers are told the number of their run, which the disks already keep. The lock's bytes carry it, and the names of any other run do not count. Older folders have 0 there, which is no run's.
- **Test.** `tests/tests/disk/locks.rs`.
