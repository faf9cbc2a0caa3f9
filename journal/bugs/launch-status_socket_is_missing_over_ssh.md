# Over ssh, `status` finds no job under `restart`, and in other modes workers cannot read `$LOCKCLOCK_STATUS`

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `--hosts` from a machine that is not one of them, such as a login node. There is no fault. With `--on-failure restart`, which is COMMAND.md's own example, `status` there says that no such job is running. `top` and `metrics` ask in the same way. With `stop` or `continue`, `$LOCKCLOCK_STATUS` names a socket on the command's machine, so every worker elsewhere gets "Connection refused". So `lockclock bench --hosts ... --json` gives `"wire_bytes":null`, against P176 (seen once, and not in the script).
- **Cause.** `launch::run` in crates/cli/src/launch/mod.rs goes to `restart::run` before `socket::listen`, and only wardens listen. In the other modes `nodes::start` passes the head's socket's name to every machine, and `relay::serve` offers none.
- **Fix.** Each relay, and the head under `restart`, listens and passes queries on.
- **Test.** `tests/privileged/launch/2_status_socket_is_missing_over_ssh`.
