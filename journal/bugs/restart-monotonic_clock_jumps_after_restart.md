# The monotonic clock went back by a day at a restart

- **Found by** an independent test of restarts.
- **Showed as** a run that took negative time.
- **Cause.** A revived worker read its new machine's uptime.
- **Fix.** A process keeps its own clock, which goes with it ([741](../741-one-clock.md)).
- **Test.** `clocks_and_waits_go_on_when_a_restart_moves_threads_to_other_machines` in `tests/tests/command/hosts.rs`.
