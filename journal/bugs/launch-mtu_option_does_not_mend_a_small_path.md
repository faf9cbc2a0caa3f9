# `--mtu`, which the doctor prescribes for a path with too small an MTU, does not mend it, since TCP ignores it

- **Found by** an independent test of the launcher.
- **Showed as** the title says. The machines are set for 9,000 bytes and the switch drops anything over 1,500 without a word. The doctor says "run with --mtu 1500". With that option a job that moves one megabyte still stands. Nothing is said in 30 s, not even "large transfers are stuck", since connections do open.
- **Cause.** `Network::bind` in crates/node/src/net/mod.rs uses `plan.mtu` only for `datagram_limit`. `Tcp::connect` in tcp.rs leaves the segment size to the route, and all bulk goes that way. So does `SealedStream::connect`, for checkpoints.
- **Fix.** `--mtu` bounds the segments of nodes' and wardens' connections.
- **Test.** `tests/privileged/launch/2_mtu_option_does_not_mend_a_small_path`.
