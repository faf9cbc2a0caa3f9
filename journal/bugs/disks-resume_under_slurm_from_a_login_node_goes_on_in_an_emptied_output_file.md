# `srun ... --resume > out` on a login node went on in the emptied file

- **Found by** an independent test of `--data` under Slurm.
- **Showed as** status 0, and a file without the output from before the checkpoint. So it was behind `| tee out` and `| gzip > out.gz`.
- **Cause.** Only the command's own output and that of a local `srun` were compared with the checkpoint.
- **Fix.** A pipeline's file is found through `/proc`, and any other by the lines that it holds. `--resume` is refused if it has lost them ([1940](../1940-finding-the-outputs-file.md)).
- **Test.** `checkpoints::nor_into_one_that_tee_has_emptied`, `nor_into_one_that_a_filter_fills`, `nor_into_one_whose_writer_cannot_be_seen`, and `tests/privileged/disks/2_resume_under_slurm_from_a_login_node_goes_on_in_an_emptied_output_file`.
