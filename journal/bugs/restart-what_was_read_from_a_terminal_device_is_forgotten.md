# What a program has read from a terminal or other device is lost in going back, and it goes on with the next record

- **Found by** an independent test of `restart`.
- **Showed as** the title says. The job went back, read a terminal's second record in the place of the first, and ended with 0.
- **Cause.** `change_of` in crates/preload/src/restart/files.rs calls an `open` irreversible only if `is_pipe`, and `bytes` looks only at regular files.
- **Fix.** Opening a device that has a state is irreversible, as opening a pipe is. [Entry 751](../751-what-is-known-to-be-harmless.md).
- **Test.** `whatever_is_not_known_to_be_harmless_is_not_done_twice` in `tests/tests/revival.rs`.
