# `add` of a machine whose disk is full never returns, and sends the job back again and again

- **Found by** a model that tested how jobs are launched.
- **Showed as** a hang: see the case for its trigger.
- **Cause.** `poll_join` in crates/protocol/src/restart keeps `is_urged` set until the machine runs workers or is refused. A failed write is neither, since it ends the incarnation as a loss. So each new offer is urged, and skips the probation. `join` in crates/warden/src/steering.rs polls for ever, whether or not the asker is still there.
- **Fix.** `add` is answered with the disk's error, and the machine's next tries have their probation.
- **Cost.** None.
- **Test.** `tests/privileged/restart/2_add_of_a_machine_whose_disk_is_full_never_returns_and_stalls_the_job`.
