# An inherited file without a name was not rewound

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** a long here-document that was empty after a restart.
- **Cause.** Only inherited files with a name had their offsets recorded.
- **Fix.** All have, and a write to one without a name cannot be undone.
- **Test.** `an_inherited_file_without_a_name_goes_back_to_its_offset` in `tests/tests/restart.rs`.
