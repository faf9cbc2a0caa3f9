# A thread that had jumped out of the start of a join was never saved again

- **Found by** running the program of `a_thread_that_has_jumped_out_of_a_join_is_still_saved` with its alarm at a random moment within 5 ms. It failed in 4 of 55 runs.
- **Showed as** "the main thread did not stand still in time", and no further checkpoint.
- **Cause.** When a jump was noticed, only a fault or the join's own wait was brought to its end. But `pthread_join` first asks which worker its handle names, and publishes. A thread that had left one
  of those calls counted as busy for good.
- **Fix.** Every abandoned call is finished, unless it waits for another thread's program or ends the worker. A longer list of the calls that may be left lost: it missed one at once.
- **Test.** `a_thread_that_has_jumped_out_of_the_start_of_a_join_is_still_saved` in `tests/tests/revival/pauses.rs`.
