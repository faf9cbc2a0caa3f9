# A key file of one byte, and one that anyone can read and write, are accepted

- **Found by** an independent test of security.
- **Showed as** the title says. `--key-file` with the contents "a", and with mode 666. The control has 32 random bytes and mode 600.
- **Cause.** `read_key` in `crates/cli/src/launch/setting.rs` checks only that the file is not empty.
- **Fix.** A key file needs 16 bytes, and no access by group or others. That holds for the standing key under Slurm too.
- **Test.** `each_mistake_is_named` in `tests/tests/command/refusals.rs`.
