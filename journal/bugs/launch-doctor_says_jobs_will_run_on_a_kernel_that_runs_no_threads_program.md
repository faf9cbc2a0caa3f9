# The doctor promised jobs on a kernel before 5.11

- **Showed as** "Jobs will run", and then status 70.
- **Fix.** It tries syscall user dispatch ([1621](../1621-wrappers-limits-and-the-doctor.md)).
- **Test.** `the_doctor_promises_no_job_on_an_older_kernel_or_with_a_limit_on_files` in `tests/tests/command/surroundings.rs`.
