# A periodic timer whose start had passed lost its phase and its count

- **Found by** an independent test of an earlier fix.
- **Showed as** one tick for six, and later ones half a second off.
- **Cause.** Its start became a span, which cannot lie in the past.
- **Fix.** The timer gets a moment of its own kernel's. If it is in another thread's process, that clock is read there, which costs a round trip and makes the ticks later by half of that.
  Ticks from before that machine's boot are not counted.
- **Test.** `tests/privileged/runtime/2_periodic_timer_that_starts_in_the_past_loses_its_phase_and_count`, and
  `another_threads_periodic_timer_that_starts_in_the_past_keeps_its_phase_and_count` in `tests/tests/threads/one_process.rs`.
