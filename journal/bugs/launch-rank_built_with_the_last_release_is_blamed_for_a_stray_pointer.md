# Ranks that carried 0.3.0's runtime were killed, and blamed for a stray pointer

- **Found by** an independent test of the operator's tools.
- **Showed as** status 137 and that message, after an upgrade.
- **Cause.** A worker compared only the length of its channel, which had not changed.
- **Fix.** That length now includes a version, so the old runtime says that the builds differ.
- **Test.** `a_runtime_without_a_version_finds_another_length` in `crates/sys/src/channel/layout.rs`.
