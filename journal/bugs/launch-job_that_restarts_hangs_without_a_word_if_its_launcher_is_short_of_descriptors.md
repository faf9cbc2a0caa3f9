# A job that restarts hung without a word if it was short of descriptors

- **Found by** an independent test of `restart`.
- **Showed as** 16 wardens under `ulimit -n 64` that never began the job.
- **Cause.** The first warden needs four connections for each machine, and tried for ever to take one more. It raised its soft limit only when it started its node, so the usual 1,024 was too low for 256 machines.
- **Fix.** A warden raises its limit first. If the first machine's is still too low, the job is refused.
- **Test.** `a_limit_of_descriptors_that_is_too_low_for_the_wardens_is_raised_or_named` in `tests/tests/restart.rs`.
