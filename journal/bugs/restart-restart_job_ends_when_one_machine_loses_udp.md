# Under `restart`, one machine that loses UDP but not TCP ends the whole job

- **Found by** an independent test of `restart`.
- **Showed as** the title says. On one of four machines, UDP is dropped in mid-run for over about 14 s, as by a firewall rule or a hashed link of a bond. The other three are sound. It is not silent: status 70, "the job cannot go back to its checkpoint: UDP does not get through between ...". The checkpoint is lost without `--data`.
- **Cause.** The nodes drop the machine, but wardens speak only TCP, so `Agreement::compose` (crates/protocol/src/restart/agreement.rs) keeps it in the next incarnation. That cannot form, and `Forming::observe` gives a lasting obstacle, which `Initiator::begin` takes for the job's end.
- **Fix.** A later incarnation that cannot form for want of UDP fails, and no longer ends the job. Each vote names the machines that its nodes have not reached, and the successor leaves out
  those with most such cuts. If too few would be left, or a share would be lost, all try again, up to ten times. Going back then takes about ten seconds more. A vote has one more field.
- **Test.** `a_machine_whose_nodes_cannot_reach_the_others_is_left_out_unless_it_is_needed` in `crates/sim/tests/election.rs`, and `tests/privileged/restart/2_restart_job_ends_when_one_machine_loses_udp`.
