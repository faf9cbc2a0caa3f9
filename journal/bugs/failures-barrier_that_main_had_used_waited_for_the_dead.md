# A barrier that `main` had used earlier waited for a dead thread for ever

- **Found by** an independent test of failures.
- **Showed as** a hang, after a member of the barrier's second team died before it arrived.
- **Cause.** `main` still counted as a member, so none seemed to be missing.
- **Fix.** From the end of any member until the next complete phase, the team counts as unknown.
- **Test.** `failures::a_barrier_that_main_has_used_earlier_misses_a_dead_member_of_its_next_team`.
