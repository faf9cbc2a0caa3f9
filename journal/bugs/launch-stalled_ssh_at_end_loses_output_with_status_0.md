# A short stall of one ssh connection at the end drops that machine's output, with status 0

- **Found by** an independent test of the launcher.
- **Showed as** the title says. Ranks over ssh, with default options and so a timeout of 60 s. The path between one machine and the one with the command stalls for over 14 s while the program ends. Here it is 20 s, with real ssh; the nodes still reach each other. It is silent: status 0, nothing on standard error, and the results that rank 2 printed and flushed are missing.
- **Cause.** `Supervisor::is_done` (crates/cli/src/launch/supervisor/mod.rs) gives up `ENDING_PATIENCE` (12 s) after the first `Ended`, whatever the timeout is. `Remote::drop` (nodes/ssh.rs) waits 2 s more and kills ssh. `unless_unflushed` counts only for threads programs, and nothing checks that each relay's stream has reached its end.
- **Fix.** A relay's last message says that all its output has been sent. The launcher waits for that, and fails the job if a machine that was not dropped never sends it. [Entry 750](../750-the-ends-of-a-connection.md) has the costs.
- **Test.** `tests/privileged/launch/1_stalled_ssh_at_end_loses_output_with_status_0`.
