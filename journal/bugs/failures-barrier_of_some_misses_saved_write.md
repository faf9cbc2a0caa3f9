# A barrier of some workers missed an outsider's saved write

- **Found by** an independent test of the five promises.
- **Showed as** an old value after the barrier, with no fault.
- **Cause.** A team had a round only if one of its own members had used a lock.
- **Fix.** Every barrier has a round while any unlock has written since the last. [711](../711-every-barrier-shows-every-save.md) has the cost.
- **Test.** `a_barrier_of_some_shows_what_an_outsider_has_saved` in `crates/sim/tests/scripted/promises.rs`.
