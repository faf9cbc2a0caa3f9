# An outage of a minute ended a job that had lost nothing

- **Found by** an independent test of `restart`.
- **Showed as** status 70 on every machine, after the switch had passed nothing for 45 s.
- **Cause.** A warden that heard no majority gave up after 30 s, and its checkpoint went with it.
- **Fix.** It waits ten minutes, and so do its ssh connection's two ends. It still gives up after 30 s if no majority can come back, since their ports refuse it or other wardens speak there, or if `srun` would be waiting for a task that the job has gone on without. So a job that has lost a majority to a power cut holds its other machines for ten minutes.
- **Test.** `tests/privileged/restart/2_outage_of_the_network_for_a_minute_ends_a_job_that_has_lost_nothing`, and `tests/privileged/launch/2_outage_of_a_minute_ends_a_job_under_restart_over_ssh`.
