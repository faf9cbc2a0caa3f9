# A machine whose ssh connection is lost stays in a `continue` job, and holds up all the others

- **Found by** an independent test of the launcher.
- **Showed as** the title says. Real ssh, and the path between one machine and the one with the command is cut, while the machines still reach each other. ssh gives up (after 60 s; the script shortens that), and the job says "lost its ssh connection". But the far end has heard nothing, so its node and rank live on. All that the rank prints is lost, and once the buffers are full it blocks. The others wait for it at the next barrier, and no deadlock is reported. By the source that lasts until the far kernel gives the connection up, some 15 minutes; a rank that prints little is just never counted as dead.
- **Cause.** `Supervisor::handle_loss` in crates/cli/src/launch/supervisor/mod.rs only notes the loss, and counts on `relay::serve` seeing the end of its input.
- **Fix.** The launcher has the other nodes shun the machine, which is then dropped as one that is cut off.
- **Test.** `tests/privileged/launch/2_lost_ssh_connection_hangs_continue_job`.
