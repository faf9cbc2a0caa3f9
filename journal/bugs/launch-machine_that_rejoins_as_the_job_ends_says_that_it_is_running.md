# A machine that rejoined as the job ended waited, and then said that the job was running

- **Found by** an independent test of `--host-index`.
- **Showed as** a wait of a minute and two failure timeouts, and "the job is running, but did not let this machine back in".
- **Cause.** Only members hear of a job's end.
- **Fix.** A command that has seen the job run ends within 10 s once every other machine refuses connections at the job's ports, and says that the job has ended. If they are only silent it waits as before, and then says so.
- **Test.** `hosts::one_that_is_still_waiting_when_the_job_ends_says_so`.
