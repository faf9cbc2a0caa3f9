# A short split lost data, though every machine lived

- **Found by** an independent test of machines' failures.
- **Showed as** "data was lost", after a split of 1.6 timeouts.
- **Cause.** `revoke_silent` dropped all silent machines, whatever copies they had.
- **Fix.** Machines that have every copy of a shard are waited for. [712](../712-which-machine-to-drop.md) has the cost.
- **Test.** `a_split_that_parts_both_copies_from_the_voters_is_waited_out` in `crates/sim/tests/scripted/promises.rs`.
