# A job that lacked memory was told that its "0.0 GB" would fill "0 such machines"

- **Found by** an independent test of failures.
- **Showed as** that message, which does not say what to do.
- **Cause.** It counted only shared memory, and took that for the cause.
- **Fix.** Small amounts are given in MB. If one machine has room for all of it, the message points to private memory and other programs.
- **Test.** `only_a_program_that_outgrows_a_machine_is_told_how_many_it_needs` in `crates/protocol/src/registry/shortage.rs`.
