# Under `restart` a job never forms where a machine's own name resolves to 127.0.1.1

- **Found by** an independent test of the launcher.
- **Showed as** the title says. `--host-index` (or Slurm) with `--on-failure restart`, and the /etc/hosts that Debian and Ubuntu install, which maps the machine's own name to 127.0.1.1. The same commands run under `stop`, since nodes allow for this. It is not silent: "still waiting for n1, n2: check that the same command and key are used there", though they are.
- **Cause.** `Network::listen` in crates/cli/src/launch/restart/network.rs binds the warden's address as it was resolved, so each warden listens on loopback alone. Nodes pass theirs through `listening_address` (crates/node/src/net/mod.rs).
- **Fix.** Wardens choose their address as nodes do. An incarnation's identity also held resolved addresses, which differ between such machines, and now holds its number.
- **Test.** `tests/privileged/launch/1_restart_cannot_form_when_own_name_is_loopback`.
