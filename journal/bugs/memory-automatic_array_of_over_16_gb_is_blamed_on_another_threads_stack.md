# An automatic array of over 16 GB was blamed on another thread's stack

- **Found by** a Fortran program under `ulimit -s unlimited`.
- **Showed as** a stop with the wrong reason.
- **Cause.** `main` had 16 GB of addresses for its stack, and the frame jumped beyond them.
- **Fix.** It has 1 TB, and a larger frame is named as an overflow ([1442](../1442-every-stack-is-shared.md)).
- **Test.** `a_frame_of_20_gb_fits_on_an_unlimited_stack_and_a_far_larger_one_is_named` in `tests/tests/threads/stacks.rs`.
