# A job that ran scripts could not be resumed

- **Found by** a model that tested the disks.
- **Showed as** "stopped, and cannot be resumed" at a preemption within 2 s of a script that had ended with 0.
- **Cause.** Any child that had had children was in doubt for 2 s, and the checkpoint before was barred.
- **Fix.** Such an end is in doubt for 0.1 s, unless the job can go back ([3202](../3202-a-script-just-before-sigterm.md)).
- **Test.** `privileged/disks/1_guides_job_that_runs_a_script_cannot_be_resumed_after_its_preemption`.
