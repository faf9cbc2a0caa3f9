# A program could not open `/dev/stdout` or `/dev/stderr`

- **Found by** a test of `restart`, though it was so in every mode.
- **Showed as** "No such device or address".
- **Cause.** The job's output is a socket, which Linux does not open by name.
- **Fix.** After that error the program gets a duplicate. A threads program's child still fails, and has a case.
- **Test.** `the_jobs_output_can_be_opened_by_its_name` in `tests/tests/threads/files.rs`.
