# A host that was named twice held both copies

- **Found by** an independent test of machines' failures.
- **Showed as** "data was lost" after that one machine's crash.
- **Cause.** Each entry of `--hosts` counted as a machine.
- **Fix.** Entries with one address count once, but for loopback. With `--host-index`, where that would change the numbers, the list is refused.
- **Test.** `a_real_machine_that_is_named_twice_counts_once` in `crates/cli/src/launch/cluster.rs`.
