# Under `restart`, a TCP reset or a flapping link between two wardens wedges the job for good, without a word

- **Found by** an independent test of `restart`.
- **Showed as** the title says. One machine's firewall answers TCP with resets for 2 s, twice. So did a link that was down for 3 s at a time, with 0.5 s between, for 14 s or more (2 of 2), and resets of 5% of packets for 12 s or more (2 of 2). No outage lasts as long as the timeout, and the network then heals. It is silent: no restart, no message, no end. Every node is `up`, and the checkpoint only grows older.
- **Cause.** `Network::carry` in crates/cli/src/launch/restart/network.rs learns that its connection has broken only at its next write. If the kernel has taken an order or a report, and the connection then dies of a reset or `TCP_USER_TIMEOUT`, no next write comes, since `Initiator::ask` waits for that very answer with no limit. Beats reconnect by themselves, so nobody is suspected. The receiver, `hear` in warden.rs, also lets a connection for notes end without calling `fail`.
- **Fix.** A sender probes its idle connection for notes and looks at it every second. If that has ended, the incarnation fails, at the cost of a restart.
- **Test.** `tests/privileged/restart/1_restart_job_hangs_after_a_tcp_reset`.
