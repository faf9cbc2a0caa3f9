# A signal that waited for its handler killed a job that went back again

- **Found by** an independent test of signals and going back.
- **Showed as** status 138 after a second death.
- **Cause.** A newer checkpoint had ended the log of the steps that it waited for.
- **Fix.** One that the program has outlived waits for a handler whatever the log has, and the checkpoint keeps that mark.
- **Test.** `tests/privileged/restart/3_waiting_signal_kills_a_job_that_goes_back_again_to_a_newer_checkpoint`.
