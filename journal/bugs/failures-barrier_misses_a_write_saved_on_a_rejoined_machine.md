# A barrier misses a write that was saved on a machine that has rejoined

- **Found by** an independent test of the five promises.
- **Showed as** the title says. Under `continue`, a team of two has met at a barrier. An idle machine is killed, and its command is run again. A new thread on it stores 42 under a mutex and unlocks. Then the team meets again, and both read 0. Files give the order. In the control the machine is not killed.
- **Cause.** `Permission` in `crates/protocol/src/barrier/saves.rs` is `Given` by default, also on a node that joins. The other nodes keep `is_all_written_back` through the new epoch (`Agent::enter`), so their barriers ask for no round and keep their seats, while the joiner saves without asking. It lasts until some barrier has a round.
- **Fix.** A node that joins begins without the permission to save, and asks for it.
- **Test.** `so_does_it_if_the_outsider_is_on_a_machine_that_has_rejoined` in `crates/sim/tests/scripted/promises.rs`.
