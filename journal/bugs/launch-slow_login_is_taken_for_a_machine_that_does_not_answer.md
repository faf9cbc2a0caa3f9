# A slow login is taken for a machine that does not answer

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `PATIENCE` in `cli/src/launch/nodes/ssh.rs` is fixed, and covers the login as well as the connection.
- **Fix.** While no login has finished, those of any remote shell are waited for as ssh's are.
- **Cost.** A stand-in for ssh that hangs on every machine is given up after five minutes.
- **Test.** `tests/privileged/launch/3_slow_login_is_taken_for_a_machine_that_does_not_answer`.
