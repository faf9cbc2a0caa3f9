# A handler that called `swapcontext` hung or crashed the job

- **Found by** an independent test of signals.
- **Showed as** a job that never ended, or status 139.
- **Cause.** All handlers share one stack, so the next signal or trap overwrote the suspended one's frames.
- **Fix.** The job stops with the reason as it goes back into such a handler. One that is never resumed still works.
- **Test.** `going_back_into_a_handler_whose_frames_are_gone_stops_the_job` in `tests/tests/threads/signals.rs`.
