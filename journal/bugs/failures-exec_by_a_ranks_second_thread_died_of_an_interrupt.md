# `exec` by a rank's second thread died of an interrupt

- **Found by** an independent test of ranks.
- **Showed as** "rank 3 on node 0 was killed by signal 32", while other ranks used atomics.
- **Cause.** Only the thread that takes the interrupts had their signal ignored for its `exec`. Any other is given its id by that call, and the new program has no handler.
- **Fix.** libc's `exec` functions have the signal ignored in every thread, until they fail. Meanwhile each atomic load looks for interrupts by itself.
- **Test.** `a_second_threads_exec_survives_the_atomics_of_other_ranks` in `tests/tests/ranks.rs`.
