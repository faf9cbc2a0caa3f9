# `--resume` hung without the first machine's folder

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** "going back to checkpoint 2", and then nothing, at each try.
- **Cause.** Only that folder had the count of bytes shown. The initiator waited for the count to reach the manifest's offset, and with no output to show, nothing raised it.
- **Fix.** A manifest's offset is known to have been shown, and the count is raised to it.
- **Test.** `a_job_is_resumed_without_the_folder_of_the_machine_that_showed_its_output` in `tests/tests/disk/checkpoints.rs`.
