# A barrier of ranks that was set up after deaths waited for an outsider for ever

- **Found by** an independent test of barriers.
- **Showed as** a hang. No release had it.
- **Cause.** It now waited for every living rank, and deaths from before it was set up never began the coordinator's patience.
- **Fix.** There will be no more ranks, so any death dooms a barrier that too few are left to fill.
- **Test.** `tests/privileged/failures/2_barrier_of_ranks_that_is_set_up_after_deaths…`.
