# Under a hard limit of 1,024 descriptors, a job with 16 mapped files could not go back

- **Found by** an independent test of `restart`.
- **Showed as** status 70 and "Too many open files" after a machine's death. Under a limit of 256 no job could go back.
- **Cause.** A copy of a worker moved its own descriptors, and each file on its way, above both 1,000 and all of the checkpoint's numbers.
- **Fix.** If there is no room there, any number will do that the checkpoint does not use.
- **Test.** `a_job_goes_back_though_its_limit_leaves_no_descriptor_above_its_own` in `tests/tests/restart.rs`.
