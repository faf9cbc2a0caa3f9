# Standard input loses `O_NONBLOCK` in a restart, so a program that only looks for a command waits for one for ever

- **Found by** an independent test of `restart`.
- **Showed as** the title says. After a restart, a `read` that should have given `EAGAIN` waited for ever.
- **Cause.** `Source::Inherited` and `Source::Input` in crates/preload/src/process/checkpoint/descriptors.rs keep no status flags, and `restore` sets none on the new pipe.
- **Fix.** A checkpoint keeps that flag of the three streams.
- **Test.** `a_streams_flags_and_a_file_of_the_processs_own_come_back` in `tests/tests/revival.rs`.
