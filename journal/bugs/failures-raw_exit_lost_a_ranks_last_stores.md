# A raw exit lost a rank's last stores

- **Found by** trying a clause of the limits.
- **Showed as** a zero for a store that a rank had made between its last unlock and an `exit_group` in assembly, with status 0.
- **Cause.** The store went to a private copy that its sections had left.
- **Fix.** Such an end is a death ([3022](../3022-silent-clauses.md)).
- **Test.** `ranks::unwatched::a_store_before_a_raw_end_is_seen_or_the_job_stops`.
