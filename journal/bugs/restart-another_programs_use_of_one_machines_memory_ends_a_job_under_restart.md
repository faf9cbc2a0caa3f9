# Another program's use of one machine's memory ended a job under `restart`

- **Found by** an independent test of failures.
- **Showed as** status 70 for a job of a few kilobytes, which "would fill 0 such machines".
- **Cause.** A node asked whose the memory is only under `continue`.
- **Fix.** It asks under `restart` too, and counts its warden's checkpoints as the job's. If the kernel then kills something, the job goes back.
  So a job that outgrows a machine of which others use over half is no longer stopped before that. Under `stop` any kill ends the job, so the stop with the reason stays.
- **Test.** `memory_that_other_programs_have_taken_stops_no_job` in `tests/tests/disk/checkpoints.rs`. `so_does_a_stop_for_lack_of_memory` had this bug for its trigger, and now has a machine that the job fills.
