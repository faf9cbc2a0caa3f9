# The runtime of 0.3.1 was not refused

- **Found by** an independent test of upgrades.
- **Showed as** a Rust program of 0.3.1 that died with "channel was overwritten", and a new command that hung beside the old library, which `doctor` passed.
- **Cause.** `VERSION` in `channel/layout.rs` had not been raised with the messages. Under `restart` that is not enough: a Rust rank talks to the library, which compared no version, and the library talks to its warden before it takes up its line.
- **Fix.** It is 2. A Rust rank and the library exchange it, the library checks its line before it greets the warden, and `doctor` reads it from a section of the library. The real binaries of 0.3.1 were run against these in each mode.
- **Test.** `a_rank_with_the_runtime_of_an_older_release_is_told_to_be_built_again` in `tests/tests/command/refusals.rs`, and `the_doctor_refuses_the_library_of_another_release` in `doctor.rs` beside it. None has an old command, and none notices a `VERSION` that should have been raised.
