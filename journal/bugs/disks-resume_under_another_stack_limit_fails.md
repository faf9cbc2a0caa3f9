# `--resume` failed under another stack limit

- **Found by** an independent test of `--resume`.
- **Showed as** "this machine lays processes out differently".
- **Cause.** A job with a head logged no surroundings, though the head that resumes it is another.
- **Fix.** With `--data` it logs them too.
- **Test.** `a_job_keeps_its_stack_limit_whatever_the_shell_has_that_resumes_it` in `tests/tests/disk/premises.rs`.
