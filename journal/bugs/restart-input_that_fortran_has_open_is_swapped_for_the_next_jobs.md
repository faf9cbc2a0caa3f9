# A model that Fortran has open is swapped for the next job's

- **Found by** an independent test of going back.
- **Showed as** a mixture of two models, with status 0.
- **Cause.** Only a file that was open with `O_RDONLY` counted as an input, and Fortran opens with `O_RDWR`.
- **Fix.** The warden records those too, of any length, unless the job writes them ([971](../971-inputs-where-they-are-read-again.md)).
- **Test.** `an_input_that_is_open_for_update_is_compared_too` in `tests/tests/restart.rs`.
