# Each thread that had led a team leaked its record

- **Found by** an independent test of OpenMP.
- **Showed as** a job that ran out of shared memory.
- **Cause.** The record's address named the team's barrier, so it was never freed.
- **Fix.** The barrier has an instance, and the record is freed after one more meeting.
- **Test.** `a_teams_record_is_freed_when_its_leader_ends` in `tests/tests/openmp.rs`.
