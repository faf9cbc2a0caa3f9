# Under another host name, `--resume` called files lost that were there

- **Found by** an independent test of the operator's tools.
- **Showed as** status 70, which nothing overrode.
- **Cause.** Disks are named by the host, so all files counted as a lost machine's own.
- **Fix.** A job that is resumed on one computer looks for all its files there, and checks and undoes them as its own.
- **Test.** `a_job_is_resumed_in_a_container_with_another_host_name` in `tests/tests/disk/checkpoints.rs`.
