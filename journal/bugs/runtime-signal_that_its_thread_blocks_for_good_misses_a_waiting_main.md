# The signal of a thread's timer or child, which that thread blocks for good, reaches no handler in a `main` that reads, joins or computes

- **Found by** an independent test of signals.
- **Showed as** the title says. No fault. A thread blocks all signals and calls `alarm`. `main` has a handler, and is in `read`. In the control `main` sets the alarm.
- **Cause.** The thread might only have been putting the signal off, and would then have missed what a handler stored in a thread that stayed in its wait. So the signal was left where it was.
- **Fix.** Any thread can now show what its handler has stored, so where stores are ordered every such signal is passed on. Elsewhere it goes to a thread that is asleep and holds no lock ([910](../910-waits-that-are-adjourned.md)).
- **Test.** `a_signal_that_its_thread_blocks_for_good_reaches_a_main_that_waits` in `tests/tests/threads/signals.rs`.
