# `setstate` and `lcong48` had no effect

- **Found by** an independent test of threads programs.
- **Showed as** the numbers of another generator.
- **Cause.** They changed libc's own generator, which is not used.
- **Fix.** They change the job's.
- **Test.** `the_generators_can_be_switched_and_given_other_parameters` in `tests/tests/threads/one_process.rs`.
