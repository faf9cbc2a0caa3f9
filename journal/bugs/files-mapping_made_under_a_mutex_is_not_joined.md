# Mappings that were made under a mutex missed each other's stores

- **Found by** an independent test of files and output.
- **Showed as** a count of 25 for 100, with no warning.
- **Cause.** Such a mapping was never offered to later ones, though its contents had been published.
- **Fix.** It is offered whenever they have been.
- **Test.** `a_mapping_shows_whatever_has_changed_its_file` in `tests/tests/threads/endings.rs`, story `in-sections`.
