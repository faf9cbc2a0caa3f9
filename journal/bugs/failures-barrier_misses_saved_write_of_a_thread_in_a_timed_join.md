# Barriers missed the saved write of a thread in a timed join

- **Found by** an independent test of the five promises.
- **Showed as** an old setting at every barrier of the other threads.
- **Cause.** A timed join polled, and wrote nothing back if a lock was held.
- **Fix.** It is a real join with a deadline, and publishes around open sections. Where unlocks wait, [711](../711-every-barrier-shows-every-save.md) covers it too.
- **Test.** `a_barrier_of_some_shows_what_an_outsider_has_saved` in `crates/sim/tests/scripted/promises.rs`.
