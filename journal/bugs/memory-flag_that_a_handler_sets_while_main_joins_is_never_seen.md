# A flag that a handler set during a join was never seen

- **Found by** an independent test of ordered stores.
- **Showed as** a job that did not end at its `SIGALRM`.
- **Cause.** The handler was given a private copy beside the join, and nothing showed that until the join was over.
- **Fix.** A join of the program's is given up and made again if a handler has left private stores. Other waits are not: see `tests/known_bugs/memory`.
- **Test.** `a_flag_that_a_handler_sets_during_a_join_is_seen` in `tests/tests/threads/atomics.rs`.
