# Ctrl-C under `restart` with `--host-index`, and Ctrl-\ in any local job, leave the workers' children running

- **Found by** an independent test of the launcher.
- **Showed as** the title says. A worker runs `system("command &")`, whose shell makes the command ignore SIGINT and SIGQUIT, and the terminal signals the job's process group. It is silent. The child runs on, and may go on writing the job's files. Natively it would too, but the document promises more.
- **Cause.** The launcher and the nodes all die of the same signal, so nobody is left to call `end_descendants`. `forward_signals` in crates/cli/src/launch/mod.rs catches only SIGINT and SIGTERM, and `run` in launch/restart/mod.rs catches neither for a warden with no head.
- **Fix.** Every kind of command catches SIGINT, SIGTERM, SIGHUP and SIGQUIT, and ends its descendants. The last two stay ignored if they were.
- **Test.** `a_terminals_signals_leave_no_child_of_a_worker` in `tests/tests/command/surroundings.rs`.
