# No threads program started under `ulimit -v`

- **Showed as** "Cannot allocate memory", though the doctor had promised jobs.
- **Fix.** A soft limit is raised. A hard one is named by the job and the doctor ([1621](../1621-wrappers-limits-and-the-doctor.md)).
- **Test.** `a_soft_limit_on_addresses_is_lifted_and_a_hard_one_is_named_by_the_job_and_the_doctor` in `tests/tests/command/surroundings.rs`.
