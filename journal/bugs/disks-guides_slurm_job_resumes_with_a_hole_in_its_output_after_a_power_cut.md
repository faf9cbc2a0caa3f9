# After a power cut, the guide's Slurm job resumed with a hole in its output

- **Found by** a model that tested the operator's tools.
- **Showed as** lines that never came, with status 0.
- **Cause.** Only a standard output that was itself a file was synced. A task's was a pipe.
- **Fix.** The first task has the script's own file, and syncs it. Behind the user's own `srun` or a pipeline, the file is synced by name once those have passed the bytes on. The file of an `srun` on another machine is still not synced.
- **Cost.** One `fsync` for each piece of output, and up to 2 s if a pipeline's reader has stalled.
- **Test.** `tests/privileged/disks/1_guides_slurm_job_resumes_with_a_hole_in_its_output_after_a_power_cut`.
