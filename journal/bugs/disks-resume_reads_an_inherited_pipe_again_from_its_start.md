# `--resume` read an inherited pipe again from its start

- **Found by** an independent test of the operator's tools.
- **Showed as** 120,283 numbers counted of 100,000, with status 0.
- **Cause.** A checkpoint passed over an inherited pipe, which is sound only while the same command lives.
- **Fix.** A worker remembers that it has read one. Under another command, a further read finds the end if the old pipe had ended, and otherwise stops the job with the reason. The job that was stopped still says that it can be resumed, since it may read no more.
- **Test.** `nor_is_an_inherited_pipe_read_again_by_a_job_that_is_resumed` in `tests/tests/restart.rs`.
