# Saving the state of `drand48` by `seed48`, or switching streams by `setstate`, skips numbers although only `main` draws

- **Found by** an independent test of threads programs.
- **Showed as** the title says. Default options, no fault. The program has had a thread or an OpenMP region. `main` draws over 128 numbers, and then reads the state with `seed48` and puts it back, or goes to another state with `setstate` and later returns. All later numbers differ from a native run's, with status 0. The control starts no thread.
- **Cause.** `Sequence::draw` (`services/random.rs`) takes numbers in batches, and `Sequence::seed` throws the undrawn and spare ones away. The state that it hands out or leaves behind is past them.
- **Fix.** Batches are gone, and a seed first recalls the generator in its true state ([830](../830-libcs-state.md)).
- **Test.** `threads_that_draw_at_once_draw_the_first_numbers_of_the_sequence` in `tests/tests/threads/libcs_state.rs`.
