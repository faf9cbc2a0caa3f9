# A read of no bytes was taken for the end of an inherited pipe

- **Found by** an independent test of `--resume`.
- **Showed as** an empty pipe after `--resume`, and status 0.
- **Cause.** Any read that gave 0 counted as the end.
- **Fix.** It counts only if the pipe is closed and empty.
- **Test.** The scene `probed_pipe` of `nor_is_an_inherited_pipe_read_again_by_a_job_that_is_resumed` in `tests/tests/restart.rs`.
