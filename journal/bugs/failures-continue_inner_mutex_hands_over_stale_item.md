# An inner mutex handed over an item that was then read stale

- **Found by** an independent test of the five promises.
- **Showed as** a wrong answer, a warning and status 0, with `continue`.
- **Cause.** The item's bytes stayed in the outer section, and nothing made their reader wait.
- **Fix.** The reader [waits for those bytes](../710-writes-that-are-held-back.md). If their writer waits for it in turn, the job is stopped as a deadlock that names them.
- **Test.** `whoever_is_handed_writes_that_are_held_back_waits_for_just_those` in `tests/tests/threads.rs`, and `crates/sim/tests/scripted/nested.rs`.
