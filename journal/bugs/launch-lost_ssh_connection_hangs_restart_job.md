# Under `restart`, losing the first machine's ssh connection hangs the job without a word

- **Found by** an independent test of the launcher.
- **Showed as** the title says. Real ssh, and the path between the first machine and the one with the command is cut, while the machines still reach each other. ssh gives up (after 60 s; the script shortens that), but the warden at the far end has heard nothing, and stays the initiator. It is silent: the program ends, but no output comes, nothing is said, and the command does not exit. By the source that lasts until the far kernel gives the connection up, some 15 minutes.
- **Cause.** On `Event::Gone`, `follow` in crates/cli/src/launch/restart/head.rs only counts down `living`, and tells no other warden. `Initiator::let_out` sends output into the dead connection, and waits without limit to hear that it was shown.
- **Fix.** The head has the other wardens shun the machine, which is then left out as one that is cut off.
- **Test.** `tests/privileged/launch/2_lost_ssh_connection_hangs_restart_job`.
