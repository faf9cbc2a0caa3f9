# A program behind `timeout` ran on one machine without a word

- **Found by** an independent test of common programs.
- **Showed as** the right answer, from one machine.
- **Cause.** The wrapper is the job, and children run outside it.
- **Fix.** They still do, and the command says so if the executable can make no thread and is given a program's name. Refusing it would break jobs that work.
- **Test.** `a_wrapper_that_would_leave_the_program_outside_the_job_is_named` in `tests/tests/command/refusals.rs`.
