# A paused command that wakes after `attach` has taken over prints a part of the output again

- **Found by** a model that tested how jobs are launched.
- **Showed as** a wrong answer: see the case for its trigger.
- **Cause.** `Head::handle` in crates/warden/src/head.rs writes each `Up::Output` that it reads, and never looks whether another head has taken over. The heir trusts the bookmark, which was true when it read it.
- **Fix.** The heir marks the bookmark as taken and then reads it. A head notes its offer, and then looks for that mark before it writes.
- **Cost.** One read of a local file for each piece of output.
- **Test.** `tests/privileged/launch/3_paused_command_that_wakes_after_attach_prints_output_again`.
