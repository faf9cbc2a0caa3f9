# With `--data`, SIGTERM took effect only when the reader of the output went on

- **Fix.** Such a reader is given up, and the rest is kept for `--resume` ([1374](../1374-pipelines-under-slurm.md)).
- **Test.** `tests/tests/disk/readers.rs`.
