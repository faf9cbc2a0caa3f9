# Over ssh, if the machine with the command crashes, the job's nodes and workers run on with nobody to end them

- **Found by** an independent test of the launcher.
- **Showed as** the title says. Real ssh from a machine that is not one of the hosts, and that machine crashes or loses the network, so that no connection is closed. It is silent. The ranks go on, and can write the job's files and hold its `--data`, while the user starts the job again.
- **Cause.** `serve` in crates/cli/src/launch/nodes/relay.rs, and `obey_head` in launch/restart/warden.rs, end only at the end of their input. `ServerAliveInterval` protects only the client, and sshd by default probes an idle connection after two hours.
- **Fix.** The far end speaks every second, and ends all that it has started once its kernel has resent that in vain for the failure timeout and 30 s. [Entry 750](../750-the-ends-of-a-connection.md) says why silence will not do.
- **Test.** `tests/privileged/launch/2_job_outlives_the_crash_of_its_commands_machine`.
