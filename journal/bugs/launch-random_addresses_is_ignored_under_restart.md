# Under `restart`, `--random-addresses` is accepted and ignored

- **Found by** an independent test of security.
- **Showed as** the title says. `--ranks N --random-addresses --on-failure restart`.
- **Cause.** `Program::new` in `crates/node/src/program/mod.rs` takes `Layout::Fixed` whenever it preloads the library, since a copy must find everything where it was.
- **Fix.** The two options are refused together.
- **Test.** `each_mistake_is_named` in `tests/tests/command/refusals.rs`.
