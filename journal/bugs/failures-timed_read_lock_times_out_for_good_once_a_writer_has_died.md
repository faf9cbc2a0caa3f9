# Timed read locks timed out for good once a writer had died

- **Found by** an independent test of `continue`.
- **Showed as** `ETIMEDOUT` for half the calls, among readers alone.
- **Cause.** The dead writer's name stayed in the lock, and a reader with a deadline did not ask whether it lived.
- **Fix.** It asks, which its own node answers. Only a reader without a deadline strikes the name off.
- **Left.** As read, after `--resume` such a name belongs to a living rank.
- **Test.** `a_dead_writer_keeps_no_timed_reader_out` in `tests/tests/ranks.rs`.
