# With `--data`, the orderly reboot of one machine stopped the job

- **Found by** an independent test of `restart` over ssh.
- **Showed as** status 143, though nobody had signalled the command.
- **Cause.** Each warden took its own SIGTERM for the job's.
- **Fix.** The checkpoint is taken as before. If the signal has reached nobody else 2 s later, that machine leaves and the job goes on from there ([entry 961](../961-what-was-left-of-restart.md)).
- **Test.** `a_job_with_data_goes_on_when_one_machine_shuts_down` in `tests/tests/command/remote.rs`.
