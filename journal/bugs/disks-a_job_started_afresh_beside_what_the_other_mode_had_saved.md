# A job started afresh beside what the other mode had saved

- **Found by** a model that tested the disks.
- **Showed as** empty regions once `--on-failure restart` was added, and a second run from the start once it was left out.
- **Cause.** Nodes and wardens did not look for each other's folders.
- **Fix.** The census of [3200](../3200-starting-afresh.md).
- **Test.** `ranks_do_not_start_afresh_beside_checkpoints` and `no_job_starts_afresh_beside_regions_of_another_number_or_mode`.
