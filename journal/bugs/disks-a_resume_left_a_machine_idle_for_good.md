# A resume left a machine idle for good

- **Found by** a model that tested the disks.
- **Showed as** two, one and no threads on three machines, after the job had once lost one.
- **Cause.** Shares moved only to machines that had joined a running job.
- **Fix.** At a resume, the members that would run no worker count as such.
- **Test.** `privileged/disks/3_resume_leaves_a_machine_idle_for_good_if_the_job_had_lost_one`.
- **Cost.** A thread that moves needs its inputs on its new machine, as after `add`.
