# `$LOCKCLOCK_STATUS` named a socket that was gone after `--resume`

- **Found by** an independent test of `restart`.
- **Showed as** a refused connection, also in a worker that had moved.
- **Cause.** The name was random for each warden, and a worker keeps its environment.
- **Fix.** Workers are given a name that follows from the job, at which the wardens of each incarnation listen. If another user has taken it, the job says so.
- **Test.** `a_worker_finds_the_jobs_status_after_resume` in `tests/tests/revival.rs`.
