# A port that dropped large packets got two sound machines dropped

- **Found by** an independent test of machines' failures.
- **Showed as** "data was lost", with the faulty machine still in the job.
- **Cause.** Of a single pair that was cut, the later machine was dropped.
- **Fix.** Both ends first try full packets with third machines ([712](../712-which-machine-to-drop.md)).
- **Test.** `a_machine_that_passes_no_large_packet_is_dropped_and_not_its_peer` in `crates/protocol/src/membership/tests/stories.rs`.
