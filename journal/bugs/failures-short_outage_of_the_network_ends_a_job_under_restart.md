# An outage of 8 s ended a job under `restart`

- **Found by** an independent test of failures.
- **Showed as** status 70, and "every copy of a part of it is lost or damaged", just after the network had healed.
- **Cause.** The first majority that heard each other chose the successor, though a share was only on the others.
- **Fix.** [Such a successor waits](../1330-outages-and-lossy-links.md) for the machines that may have the share, and nobody is left out while links are coming back.
- **Test.** `tests/privileged/restart/1_short_outage_of_the_network_ends_a_job_under_restart`, and the planted bugs `AbsentHolderGivenUp` and `FirstMajorityGoesOn`.
