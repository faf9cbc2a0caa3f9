# SIGTERM failed a job whose workers were being brought back

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** status 70, as if the checkpoint were bad.
- **Cause.** A new worker dies of the signal, and `Initiator::begin` took every ending for a failure.
- **Fix.** It adjourns there too. A warden takes the signal from its start, and the command gives 143 if one has died of it even earlier.
- **Test.** `sigterm_while_workers_are_brought_back_stops_the_job_as_usual` in `tests/tests/disk/checkpoints.rs`.
