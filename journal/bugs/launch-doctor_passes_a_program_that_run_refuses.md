# The doctor passed a program that `run` refuses

- **Found by** an independent test of launching.
- **Showed as** status 0 for a program that uses `<threads.h>`.
- **Cause.** It had checks of its own.
- **Fix.** It makes those of `run` too.
- **Test.** `the_doctor_refuses_a_program_in_the_same_words_as_its_job` in `tests/tests/command/doctor.rs`.
