# `--resume` was refused because the job's own child had updated an input

- **Found by** a model that tested the disks.
- **Showed as** status 70 and "model has changed since the program read it", though no user had touched it.
- **Cause.** Readings after an unwatched child had become premises, but no checkpoint followed such a child's changes.
- **Fix.** An argument that is first read after such a child follows later ones. A checkpoint after one also looks at the other inputs, for up to 1 s ([3204](../3204-premises-that-were-missed.md)).
- **Test.** `tests/privileged/disks/2_resume_is_refused_because_the_jobs_own_child_has_updated_an_input`.
