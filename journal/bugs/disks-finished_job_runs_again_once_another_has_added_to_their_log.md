# A finished job runs again once another has added to their log, and stacks its shot twice

- **Found by** a model that tried to break a new fix.
- **Showed as** wrong answer: see the case for its trigger.
- **Cause.** A fix had any growth of a written file count as a change.
- **Fix.** Growth counts only for a file that the job has made or has read too.
- **Test.** `tests/privileged/disks/2_finished_job_runs_again_once_another_has_added_to_their_log`.
