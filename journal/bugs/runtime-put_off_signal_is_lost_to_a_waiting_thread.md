# A signal that a thread had put off went to one that stayed in its wait

- **Found by** a second reading of [the passing on of signals](../831-signals-flags-and-futexes.md).
- **Showed as** a hang, in programs that had worked before that change. A thread blocked its alarm for a second while `main` joined, read or waited on a condition variable; or `main` blocked its own around a long `poll`.
- **Cause.** The handler ran in a thread that could not show what it stored.
- **Fix.** [One rule](../870-who-may-take-a-signal.md) says who may take such a signal.
- **Test.** `a_signal_that_is_put_off_is_not_lost_to_a_thread_that_stays_in_its_wait` in `tests/tests/threads/signals.rs`.
