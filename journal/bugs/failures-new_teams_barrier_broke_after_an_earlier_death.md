# A new team's barrier broke after an earlier death

- **Found by** an independent test of the promises under faults.
- **Showed as** `EOWNERDEAD` at a barrier whose members all lived, while one was in a timed wait.
- **Cause.** Once all were blocked, any death that the job had ever had counted.
- **Fix.** A death from before the barrier was set up counts only if too few workers are outside joins. A barrier that is set up for a team after its member has died unnoticed, while `main` waits otherwise than in a join, is now a deadlock.
- **Test.** `even_for_one_that_is_in_a_long_timed_wait` in `tests/tests/threads/failures.rs`.
