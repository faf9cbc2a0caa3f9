# A signal handler sees a sequentially consistent flag before its data, while its thread waits for a mutex

- **Found by** an independent test of atomics.
- **Showed as** the title says. A timer's handler loads a flag and then its data, in a thread that waits for a mutex. Another node stores the data and then the flag, and a neighbour on the reader's node fetches the flag. In the control the thread computes instead.
- **Cause.** A worker that was in a call did not act on an interrupt, so it kept a stale page mapped beside a fresh one.
- **Fix.** A handler takes interrupts as a running thread does, and none runs while one is half served ([910](../910-waits-that-are-adjourned.md)).
- **Test.** `a_timers_handler_sees_and_is_seen_in_every_wait` in `tests/tests/threads/signals.rs`.
