# A periodic timer whose start had passed lost its phase and its count

- **Found by** an independent test of an earlier fix.
- **Showed as** one tick for six, and later ones half a second off.
- **Cause.** Its start became a span, which cannot lie in the past.
- **Fix.** A timer in the caller's own process gets the kernel's own moment. One in another thread's process still gets a span.
- **Test.** `tests/privileged/runtime/2_periodic_timer_that_starts_in_the_past_loses_its_phase_and_count`.
