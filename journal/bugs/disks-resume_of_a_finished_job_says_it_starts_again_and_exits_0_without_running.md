# `--resume` of a finished job said that it went back to the start, and ran nothing

- **Found by** an independent test of the operator's tools.
- **Showed as** status 0 and no output after that line.
- **Cause.** Every incarnation but the first announced a restart.
- **Fix.** It says that the job had ended, and how to run it anew. The status stays, since a script that was cut off just after the end must be able to learn it.
- **Test.** `a_job_that_had_ended_says_that_it_is_not_run_again` in `tests/tests/disk/checkpoints.rs`.
