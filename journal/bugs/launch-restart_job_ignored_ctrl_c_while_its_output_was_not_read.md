# Under `restart`, the command ignored Ctrl-C while its output was not being read

- **Found by** an independent test of the command.
- **Showed as** a job behind a pager that only SIGKILL could end.
- **Cause.** The head wrote the output in the loop that also takes signals.
- **Fix.** If a stream is still full 3 s after a signal that ends the job, the command dies of that signal, as in the other modes. With `--data`, SIGTERM still waits for the reader, which is a known bug.
- **Test.** `a_job_that_restarts_ends_at_ctrl_c_though_its_output_is_not_read` in `tests/tests/command/basics.rs`.
