# No threads program started under `ulimit -v`

- **Found by** an independent test of launching.
- **Showed as** "Cannot allocate memory", though the doctor had promised jobs.
- **Cause.** A thread's process reserves about 50 TB, so that an address tells what lies there, and the limit counts that.
- **Fix.** A soft limit is raised, also in a rank that loads the library later. A hard one is named by the job and by the doctor, which tries the reservation. Reserving on demand was not tried: every area's first touch would become a fault of another kind.
- **Test.** `a_soft_limit_on_addresses_is_lifted_and_a_hard_one_is_named_by_the_job_and_the_doctor` in `tests/tests/command/doctor.rs`.
