# Under `continue`, the loss of a machine that ran no worker fails a job that has just ended well

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `Remote::close` in `launch/src/nodes/ssh.rs` names any machine that has not been dropped and has not closed its connection in good order. `unless_cut_short` in `launch/src/supervisor/mod.rs` then turns 0 into 70, whatever the mode, and whether or not a worker ran there.
- **Fix.** Once it is known where every rank has run, the other machines are not waited for. A threads program's job still needs all.
- **Cost.** None.
- **Test.** `tests/privileged/failures/3_loss_of_an_idle_machine_as_a_job_ends_fails_it_under_continue`.
