# Over ssh, `--resume` accepted another program that was found by `PATH`

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** the earlier program's answer, with status 0.
- **Cause.** The label looked for the program on the warden's `PATH`, which is a bare login's.
- **Fix.** It looks on the workers'.
- **Test.** `a_job_outlives_sigterm_to_its_connections_and_is_resumed_only_by_its_own_program` in `tests/tests/command/ssh.rs`.
