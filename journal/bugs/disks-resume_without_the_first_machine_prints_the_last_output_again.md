# `--resume` without the first machine printed the last output again

- **Found by** an independent test of `--resume`.
- **Showed as** lines that came twice, with a warning and status 0.
- **Cause.** Only the initiator wrote the count of shown bytes to its folder.
- **Fix.** Every member writes it when the job ends.
- **Test.** `no_output_comes_twice_though_the_first_machines_folder_is_lost` in `tests/tests/disk/premises.rs`.
