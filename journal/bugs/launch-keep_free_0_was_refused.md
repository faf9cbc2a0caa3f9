# `--keep-free 0` was refused

- **Found by** an independent test of the operator's tools.
- **Showed as** status 2 for a documented value.
- **Cause.** The parser of sizes takes none below 1.
- **Fix.** This option's takes 0.
- **Test.** `tests/privileged/launch/3_keep_free_0…`.
