# A handler ran within a checkpoint's pause

- **Found by** `a_thread_that_has_jumped_out_of_a_join_is_still_saved`, which hung in 37 of 178 runs under load, and by an independent test of restarts.
- **Showed as** a job that took no more checkpoints and never ended, if the handler jumped out, or set a flag that the barrier beneath it waited for.
- **Cause.** `stand_still` unblocked the program's signals as its last step, which was still within the pause. A jump from there left `PAUSED` locked, so the next pause waited for ever.
  A handler that returned counted as having interrupted the runtime, so its store could not adjourn the wait beneath it.
- **Fix.** The signals are blocked around all of `pause::during`, and throughout the handler of the pause's own signal. That handler also leaves deferred signals to the code that it has
  interrupted, since its return would have blocked them for good. Holding handlers back by `holding_handlers` lost: a condition wait that a copy begins again under it would end at a signal, as if its time were up.
- **Test.** `no_handler_jumps_out_of_a_pause` and `a_signal_that_comes_in_a_pause_may_set_a_flag_that_its_barrier_waits_for` in `tests/tests/revival/pauses.rs`.
