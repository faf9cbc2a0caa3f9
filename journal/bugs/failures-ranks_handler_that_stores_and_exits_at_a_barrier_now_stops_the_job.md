# A rank's handler that stored and exited at a barrier stopped the job

- **Found by** an independent test of the changes to a rank's handlers.
- **Showed as** status 70, where the handler had once waited for the barrier.
- **Cause.** It now adjourns the barrier, and so came to its exit with stores that were still private.
- **Fix.** Such a handler may make calls, so it passes them on first.
- **Test.** `tests/privileged/failures/3_ranks_handler_that_stores_and_exits_at_a_barrier_now_stops_the_job`.
