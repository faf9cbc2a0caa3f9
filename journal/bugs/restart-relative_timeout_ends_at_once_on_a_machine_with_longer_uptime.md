# A timeout ran out as soon as its thread was revived

- **Found by** an independent test of restarts.
- **Showed as** a `poll` for 20 s that ended after 4.
- **Cause.** The time already spent was the difference of two machines' uptimes.
- **Fix.** A process keeps its own clock, which goes with it ([741](../741-one-clock.md)).
- **Test.** `clocks_and_waits_go_on_when_a_restart_moves_threads_to_other_machines` in `tests/tests/command/hosts.rs`.
