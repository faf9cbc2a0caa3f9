# `--resume` kept the old value of a variable whose name is computed

- **Found by** an independent test of `--resume`.
- **Showed as** the answer for the old value, with status 0.
- **Cause.** A variable counted only if its name was in the program or a script.
- **Fix.** `getenv` notes hashes of the names, and checkpoints keep them. Python does not call that, and still has a case.
- **Test.** `a_variable_counts_though_its_name_is_computed` in `tests/tests/disk/premises.rs`.
