# One machine's lossy link ended a job under `restart`

- **Found by** an independent test of failures.
- **Showed as** status 70 in one job of three, at 40% loss. The message could name a sound machine.
- **Cause.** Of two machines, the one that did not hear the other was dropped, and forgot its shares. The next failure took their last copies.
- **Fix.** [Gaps in the beats](../1330-outages-and-lossy-links.md) count against both ends of a link, and the machine with the most bad links is dropped. A spare keeps its shares, and offers them.
- **Test.** `tests/privileged/restart/1_one_machines_lossy_link_ends_a_job_under_restart`, and the planted bugs `ListenerBlamed` and `SpareForgetsShares`.
