# A deadline on the steady clock was hours off in other threads

- **Found by** an independent test of threads programs.
- **Showed as** workers that took no sample, or never stopped.
- **Cause.** Each thread read its own machine's uptime.
- **Fix.** Every thread has `main`'s clock. [Entry 741](../741-one-clock.md) has the cost.
- **Test.** `threads_have_one_monotonic_clock_whenever_their_machines_were_booted` in `tests/tests/command/hosts.rs`.
