# Over ssh, a SIGTERM for every process took no last checkpoint

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** "every machine is gone", and status 70.
- **Cause.** The ssh clients died of it, and each warden took the hang-up for the end.
- **Fix.** With `--data` they are started with SIGTERM ignored.
- **Test.** `a_job_outlives_sigterm_to_its_connections_and_is_resumed_only_by_its_own_program` in `tests/tests/command/ssh.rs`.
