# The doctor promised jobs on a kernel that runs no threads program

- **Found by** an independent test of launching.
- **Showed as** "Jobs will run.", and then status 70.
- **Cause.** It never tried syscall user dispatch, nor the sparse file of the image.
- **Fix.** It tries both, reads glibc's version, and says when only ranks can run. No older system was at hand, so a seccomp filter stands in for one.
- **Test.** `the_doctor_promises_no_job_on_an_older_kernel_or_with_a_limit_on_files` in `tests/tests/command/doctor.rs`.
