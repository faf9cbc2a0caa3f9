# SIGTERM waited for the checkpoint that was under way, until SIGKILL came

- **Found by** a model that tested the limits of size.
- **Showed as** a job that said nothing for 30 s, and then resumed from its start.
- **Cause.** The initiator looked for SIGTERM and for leavers only between attempts, and the last attempt had no deadline.
- **Fix.** Either ends a draft at its next batch. After SIGTERM, an attempt is cancelled if it would not be whole within 22 s. See [3282](../3282-interrupting-an-attempt.md).
- **Test.** `tests/privileged/limits/2_sigterm_waits_…`, and `a_job_whose_checkpoint_cannot_be_sent_stops_in_time_at_the_one_before` in the simulator.
- **Cost.** A last checkpoint that needs over 22 s is given up, even if no SIGKILL would have followed.
