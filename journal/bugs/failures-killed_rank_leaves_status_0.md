# A rank was killed, and the job's status was 0

- **Found by** an independent test of ranks.
- **Showed as** a partial result that a script took for a whole one.
- **Cause.** Only a rank's own exit status counted.
- **Fix.** The job ends with that death's status, unless a rank has called `lockclock_alive` or `lockclock_handles_deaths`.
- **Test.** `a_rank_that_is_killed_fails_the_job_unless_the_program_handles_deaths` in `tests/tests/ranks.rs`.
