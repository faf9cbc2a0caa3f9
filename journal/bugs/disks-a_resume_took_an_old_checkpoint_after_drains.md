# A resume took an old checkpoint after drains

- **Found by** a model that tested the disks.
- **Showed as** output that came twice, with status 0, after each machine had been drained and added in another place.
- **Cause.** Each disk had two folders, and a machine read only that of its present number.
- **Fix.** It also reads any that is ahead of its own, and the job is refused if it sees a later one than it could read ([3200](../3200-starting-afresh.md)).
- **Test.** `privileged/disks/2_resume_takes_an_old_checkpoint_after_the_machines_were_drained_in_turn`.
- **Cost.** At a resume each machine reads the first bytes of every folder's heritage that it can see.
