# After `--resume` a rank read the start of an inherited pipe, which another rank had taken

- **Found by** an independent test of `--resume`.
- **Showed as** one shot that two ranks took from `<(seq 9)`, with status 0.
- **Cause.** Each process knew only of its own reads.
- **Fix.** A worker's first read of such a pipe, and its end, go to the undo log as a `Record::Drawn`, which outlasts checkpoints. A worker that has not read it asks its warden first. It then finds the end, or stops the job with the reason, as the first reader would.
- **Cost.** One question and up to two records for each worker and pipe.
- **Test.** `nor_is_an_inherited_pipe_read_again_by_a_job_that_is_resumed` in `tests/tests/restart.rs`.
