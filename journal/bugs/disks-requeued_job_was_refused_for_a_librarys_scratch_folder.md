# A requeued job was refused for a library's scratch folder

- **Found by** an independent test of the fixes to `--resume`.
- **Showed as** status 70, for `SQLITE_TMPDIR`.
- **Cause.** Whatever a library had asked `getenv` for counted.
- **Fix.** The usual names of scratch folders do not.
- **Test.** `a_variable_counts_though_its_name_is_computed` in `tests/tests/disk/premises.rs`.
