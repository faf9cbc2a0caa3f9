# `--resume` accepted another standard input of more than 256 MB

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** an answer that neither input has.
- **Cause.** Only the first 256 MB were in the digest.
- **Fix.** A longer file must have the same length and time too, so a copy needs `cp -p`.
- **Test.** `a_standard_input_that_is_too_long_to_keep_must_be_the_same_file` in `tests/tests/disk/checkpoints.rs`.
