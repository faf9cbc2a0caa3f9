# Output that `main`'s machine had not synced is lost with its power, and the job ends with 0

- **Found by** a model that tested the operator's tools.
- **Showed as** lost data: see the case for its trigger.
- **Cause.** A warden without a head synced its output only with `--data`, and even then told the others of bytes before that.
- **Fix.** Bytes for a file count as shown only once it is synced.
- **Cost.** One `fsync` for each checkpoint that has output. If `main`'s machine is lost during that, the job shows those bytes again and ends with 70.
- **Test.** `tests/privileged/launch/2_output_that_mains_machine_had_not_synced_is_lost_with_it_and_the_job_ends_with_0`.
