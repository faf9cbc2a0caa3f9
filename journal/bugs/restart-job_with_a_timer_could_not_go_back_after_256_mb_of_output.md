# A job with a timer could not go back after 256 MB of output

- **Found by** a model that checked the bound on held output.
- **Showed as** status 70 at the loss of a machine, where 0.5.0 went back to the start.
- **Cause.** That bound was fixed, however much memory was free.
- **Fix.** Output is held for as long as every machine has [room](../3461-an-allowance-for-the-log-and-for-output.md), up to an eighth of the smallest.
- **Test.** `privileged/restart/3_loss_of_a_machine_ends_a_job_that_has_a_timer_and_has_printed_256_mb`.
