# A static loop with `depend(sink)` was not dealt as the next one was

- **Found by** an independent test of OpenMP.
- **Showed as** a second loop that read zeroes.
- **Cause.** Thread 0 ran all of any such loop.
- **Fix.** With a static schedule each thread runs its own chunks, one after another. Each chunk costs a few round trips.
- **Test.** `a_static_loop_whose_iterations_depend_on_each_other_is_dealt_like_any_other` in `tests/tests/openmp.rs`.
