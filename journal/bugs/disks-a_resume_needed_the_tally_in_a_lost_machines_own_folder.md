# A resume needed the tally in a lost machine's own folder

- **Found by** a model that tested the disks.
- **Showed as** a refusal after a power cut, when one machine's own `--data` was gone.
- **Cause.** A tally or a stash lay in `--data` whenever that was on the files' file system, and has one copy.
- **Fix.** It lies there only if other machines share that folder.
- **Test.** `privileged/disks/3_resume_is_refused_after_a_power_cut_if_one_machines_own_data_folder_is_gone`.
