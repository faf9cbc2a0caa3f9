# A barrier of ranks counted earlier deaths as its own

- **Found by** an independent test of the core.
- **Showed as** survivors that left a broken barrier before another had come, and did not see its slab.
- **Cause.** If too few ranks were left and a member had never come, every death of the job counted as a missing member.
- **Fix.** Only as many count as the living fall short by, or as the barrier has lost users.
- **Test.** `tests/privileged/failures/2_barrier_of_ranks_counts_earlier_deaths…`.
