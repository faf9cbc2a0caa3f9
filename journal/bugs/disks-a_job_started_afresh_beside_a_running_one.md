# A job started afresh beside a running one

- **Found by** a model that tested the disks.
- **Showed as** each line twice in the results, from two jobs on overlapping machines.
- **Cause.** A locked folder was taken for one that its own machine is reading.
- **Fix.** The census of [3200](../3200-starting-afresh.md).
- **Test.** `privileged/disks/2_resume_if_any_starts_afresh_beside_a_running_job_whose_machines_it_shares`.
