# A resume waited for ever for a read

- **Found by** a model that tested the disks.
- **Showed as** a silent hang, though two other folders had every part.
- **Cause.** Only writes to `--data` were watched.
- **Fix.** So is a warden's reading, and its machine leaves the job after 30 s without progress. Ranks without `restart` still wait.
- **Test.** `privileged/disks/3_resume_waits_for_ever_if_one_machines_disk_hangs_at_a_read`.
