# Over ssh, a cut of 60 s ends the job however large `--failure-timeout` is

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `--hosts ... --failure-timeout 10m` with real ssh, and one machine cut off for 66 s. So the script takes over a minute. It is not silent: status 70, "rank 2 died with its node: node 2 on HOST lost its ssh connection", after exactly 60 s.
- **Cause.** `SSH_OPTIONS` in crates/cli/src/launch/nodes/ssh.rs has `-oServerAliveInterval=15`, and ssh's default count of 3 then closes the connection after 60 s. `Supervisor::handle_loss` takes that for the node's death.
- **Fix.** ssh is told to wait for the failure timeout and 30 s more.
- **Test.** `tests/privileged/launch/2_cut_shorter_than_timeout_ends_ssh_job`.
