# `make install` installs an old build

- **Found by** an independent reading of the Makefile.
- **Showed as** Cargo building in `CARGO_TARGET_DIR`, while the files were taken from `target/release`.
- **Cause.** The Makefile names `target`, and did not tell Cargo.
- **Fix.** It sets that variable for all its rules.
- **Test.** `what_is_installed_is_what_has_just_been_built` in `tests/tests/command/install.rs`.
