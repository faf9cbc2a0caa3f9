# Over ssh the user's umask is dropped, so private results are readable by all; the stack limit is dropped too

- **Found by** an independent test of security.
- **Showed as** the title says. `umask 077; ulimit -s 204800; lockclock run --hosts ...`, with real ssh. Workers get the umask and limits of sshd instead. Other ssh launchers do the same, but no document says so, and the same command with `--nodes` keeps both. The umask is silent: the result has mode 644, with status 0. It also undoes the only defence of a `--data` folder of ranks (read, not run). The limit gives a bare segmentation fault, status 139, in a program with 20 MB of stack, as Fortran's often have.
- **Cause.** `Down::Start` in crates/cli/src/launch/nodes/relay.rs, and `Start` in launch/restart/head.rs, carry the directory and the variables, and nothing else.
- **Fix.** The mask, and the limits on the stack and on core files, travel with the directory and the environment.
- **Test.** `workers_have_the_users_mask_and_stack_limit` in `tests/tests/command/remote.rs`.
