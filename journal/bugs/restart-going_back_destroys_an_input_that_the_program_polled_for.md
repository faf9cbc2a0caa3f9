# Going back destroyed an input that the program had polled for

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** an input under neither of its names.
- **Cause.** The `rename` that failed recorded both names as free, and the one that succeeded nothing more.
- **Fix.** A call that needs what is not there records nothing.
- **Test.** `nor_is_an_input_that_the_job_had_polled_for` in `tests/tests/restart.rs`.
