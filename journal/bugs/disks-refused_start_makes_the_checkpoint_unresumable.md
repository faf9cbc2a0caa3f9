# A refused start made the checkpoint unresumable

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** "not all of one job" after `--resume` had been forgotten once.
- **Cause.** A member with an empty folder wrote to it before it heard that the others were used.
- **Fix.** `Order::Inspect` and `Order::Verify` come before anything is written, and a folder is made only then. They come in every incarnation, so a spare does not overwrite another job's folder either.
- **Test.** `a_start_that_is_refused_changes_nothing` in `tests/tests/disk/checkpoints.rs`.
