# Another rank's atomic killed the program that had replaced a rank by `exec`

- **Found by** reading, while [interrupts were kept out of system calls](../920-interrupts-and-a-ranks-system-calls.md).
- **Showed as** a rank that was killed by signal 32.
- **Cause.** The node went on interrupting the process, which no longer had a handler for that.
- **Fix.** The signal is ignored from just before the `exec` of the thread that takes it.
- **Test.** `interrupted::a_program_that_replaces_a_rank_is_not_killed` in `tests/tests/ranks.rs`.
