# A thread that could not enter the new directory read files in the old one

- **Found by** an independent test of threads programs.
- **Showed as** a warning, the wrong data and status 0.
- **Cause.** Its machine lacked the directory, and it went on where it was.
- **Fix.** It stops the job at its first call that would use the working directory.
- **Test.** `a_thread_that_cannot_enter_the_working_directory_stops_the_job_if_it_needs_that` in `tests/tests/threads.rs`.
