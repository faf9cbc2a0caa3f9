# Ranks that handed a region over by a pipe or a file saw stale data

- **Found by** independent tests of the documented limits.
- **Showed as** an old word after a byte through a named pipe, its hang-up, or a file's appearance, with status 0.
- **Cause.** Only the kernel's locks were publications for a rank.
- **Fix.** Under `release`, each function that another process could notice publishes first, and each that may notice one looks for news ([1822](../1822-hand-overs-between-ranks.md)).
- **Test.** `tests/tests/ranks/hand_overs.rs`.
