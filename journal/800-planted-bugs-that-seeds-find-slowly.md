# Planted bugs that seeds find slowly

Any change to the protocol gives the remembered seeds another meaning. After those for 0.3.1, one core did not find eight planted bugs again in 25 s each,
and the hunt as a whole was never seen to end. None was removed, since a story catches each.

| Bug | Its new story |
|---|---|
| `ForgottenBlockAwaited` | a section's pages come, are spilled and swept, and only then used |
| `ProposalIgnored` | only the leader takes a commit, and crashes as the next incarnation begins (`Twist::LoneCommit`) |
| `WriteBackOvertakesRelease` | a token overtakes its release, and the next holder publishes |
| `PausedWithUpdateOnItsWay` | a page is offered to a writer that lacks another's diff |
| `RecallMissesMovedPage` | the home recalls a page before it hears that the page has moved |
| `TokenForgottenDirty` | a lock is used while a sweep waits for a machine that stands still |
| `WitnessDropsUnsaved`, `FlushMissesWitnessed` | several releases that only the witness has, and then a crash or a publication |

Six others, such as `WitnessKeepsSilent` and `LeaseIgnored`, were already caught by stories that nobody had named for them. So 22 bugs more are now left to their stories,
and the hunt fails if a bug on that list has none.

**Cost.** `make planted-bugs` no longer shows that random programs reach those 22. `TornWord`, `TeamNotPublished`, `SharersWritesStampedLate`,
`SeatWaitsForEver` and `UnsavedBytesPublished` were not found by seeds in those 25 s, and why is not known. `lockclock-sim bugs --bug NAME` still hunts any of them.
The slowest that has no story is `SectionStoredOverLockedBytes`, at about one seed in a thousand. A plain small section before a large one does not show it.

**A second reading** found seeds for `TornWord`, `SeatWaitsForEver` and `SeatIgnoresInvalidations`, which are hunted again, so 19 are left. `TeamNotPublished`, `TeamPartlyPublished`,
`SharersWritesStampedLate` and `UnsavedBytesPublished` survived two minutes of seeds each. Seeds used to catch all four, so random programs may have lost reach. That is open.

**Seats.** In a job that outlives its workers, a writer no longer takes a seat. So the seeds of teams no longer pass a quarter of all barriers on seats, as their test asked.
It now asks that of 1,000 other jobs, and a fifth of the outliving ones.
