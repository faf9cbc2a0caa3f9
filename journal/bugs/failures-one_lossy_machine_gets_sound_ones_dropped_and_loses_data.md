# A machine that lost half its packets got sound machines dropped

- **Found by** an independent test of machines' failures.
- **Showed as** "data was lost", once the faulty machine died too.
- **Cause.** Of a single pair that was cut, the later machine was dropped.
- **Fix.** Heartbeats carry their sender's losses, which decide between the two ([712](../712-which-machine-to-drop.md)).
- **Test.** `of_a_pair_that_is_cut_the_machine_that_loses_packets_is_dropped` in `crates/protocol/src/membership/tests/stories.rs`.
