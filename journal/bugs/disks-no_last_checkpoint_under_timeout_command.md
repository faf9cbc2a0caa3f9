# No last checkpoint was taken under `timeout`

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** status 143, no message, and no checkpoint, in half of the jobs.
- **Cause.** `timeout` signals twice, and the second SIGTERM killed the job.
- **Fix.** With `--data`, further SIGTERMs are ignored. SIGINT still ends the job at once.
- **Test.** `sigterm_may_come_again_and_again` in `tests/tests/disk/checkpoints.rs`.
