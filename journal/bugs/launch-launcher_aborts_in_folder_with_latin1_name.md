# `run` panics and aborts when its working directory's name is not UTF-8

- **Found by** an independent test of the launcher.
- **Showed as** the title says. A working directory with a Latin-1 name, such as `donn\xe9es`, with `--hosts` or `--on-failure restart`. Ranks with `--data` in such a directory abort too. A plain `--nodes` job runs there. It is not silent: SIGABRT, "panicked at crates/node/src/control.rs:104: a vector has room for any message: SerdeSerCustom".
- **Cause.** Serde refuses a `PathBuf` that is not UTF-8, and `control::send` expects every message to encode. Such paths are in `Down::Start`, `head::Start`, `Data::path` and `Ends`, the last of which holds the names of redirected input and output.
- **Fix.** Paths travel as bytes.
- **Test.** `the_working_directory_need_not_be_named_in_utf8` in `tests/tests/command/surroundings.rs`.
