# `--resume` was refused behind `| tail -n 1 > FILE`

- **Found by** an independent test of `--resume`.
- **Showed as** status 70, for a file that had been emptied.
- **Cause.** `tail` writes when the stopped job's output ends, as `sort` does, whose file must be kept.
- **Fix.** No file counts that lies behind a `tail` which counts from the end. Only its name tells that from other filters.
- **Test.** `or_behind_one_that_keeps_only_the_end` in `tests/tests/disk/checkpoints.rs`.
