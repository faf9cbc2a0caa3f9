# With `--host-index`, one lost packet at a job's end keeps the next job from ever forming

- **Found by** an independent test of the launcher.
- **Showed as** the title says. Each machine runs the same program twice or more in a row, and the network loses 2% of its datagrams. All commands then stand for 60 s and exit with 70: "the job is running, but did not let this machine back in", although no job is running, and on the first machine "machines 1 and 2 did not check in". So it is not silent, but the message is untrue.
- **Cause.** A node that misses a `Farewell` drains for up to 2 s, still as a member. The next job has the same port and `identity`, so that node answers its `JoinRequest` with `Running` (`LocalMember::handle_join_request`). `Joiner::handle_message` in crates/protocol/src/membership/joiner.rs then sets `running` for good, and never promises to join the new formation.
- **Fix.** A node that knows that its job has ended answers only the join requests of that job's founders.
- **Test.** `tests/privileged/launch/2_next_job_never_forms_after_one_lost_packet`.
