# A spare ignored SIGTERM, and stopped the job when it was taken in

- **Found by** an independent test of `--data`.
- **Showed as** a command that did not end, and a job that exited with 143 at its next failure.
- **Cause.** The spare went on asking for a last checkpoint, and only a member's request is heard.
- **Fix.** A spare that has had SIGTERM leaves with 143.
- **Test.** `tests/privileged/disks/3_spare_ignores_sigterm_and_stops_the_job_when_it_is_taken_in`.
