# A job that grew while its checkpoint was being sent was killed for memory

- **Found by** a model that tested the limits of size.
- **Showed as** status 70 or 137, in a program that had 61% of the memory.
- **Cause.** A crowded machine was heard only between attempts, and nothing held its workers back meanwhile.
- **Fix.** It cancels the attempt itself, and first touches wait until the warden has made room. See [3282](../3282-interrupting-an-attempt.md).
- **Test.** `tests/privileged/limits/1_by_default_a_job_that_grows_…`, and `pressure.rs` in the simulator.
- **Cost.** On a machine that is over three quarters full, memory is no longer made ready ahead of a worker.
