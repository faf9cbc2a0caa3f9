# Ranks started afresh when their machines had changed places

- **Found by** a model that tested the disks.
- **Showed as** a saved counter that went 1, 2, 1, with status 0.
- **Cause.** Each node looked only at `node-N` of its own slot.
- **Fix.** The census of [3200](../3200-starting-afresh.md).
- **Test.** `privileged/disks/1_ranks_resume_if_any_starts_afresh_when_the_machines_have_changed_places`, and `no_job_starts_afresh_beside_regions_of_another_number_or_mode`.
- **Cost.** The job is refused, and needs its old order.
