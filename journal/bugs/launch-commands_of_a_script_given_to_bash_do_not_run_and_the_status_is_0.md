# The commands of a script that was given to `bash` did not run

- **Found by** an independent test of ordinary programs.
- **Showed as** empty result files, and status 0.
- **Cause.** The job's variables were removed by `unsetenv`. `bash` has its own, which does nothing before its `main`, so each child tried to become a worker.
- **Fix.** libc's functions are called.
- **Test.** `the_commands_of_a_program_with_its_own_unsetenv_are_no_part_of_the_job` in `tests/tests/threads/endings.rs`.
