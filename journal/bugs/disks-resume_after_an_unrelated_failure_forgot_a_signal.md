# `--resume` after an unrelated failure forgot a signal

- **Found by** an independent test of [the earlier checkpoint](../1961-the-checkpoint-from-before-a-signal.md).
- **Showed as** a snapshot that was removed, with status 0.
- **Cause.** Any failure within an hour counted as the answer to the signal.
- **Fix.** In part. But for SIGINT, the last checkpoint is tried first. A second failure with the same status still does it, which has a case. The job then says so, and [keeps copies](../2120-what-the-earlier-checkpoint-undoes.md) of the files.
- **Test.** `a_program_that_has_tidied_up_and_failed_is_resumed_with_its_files_from_before` in `tests/tests/command/answered_signals.rs`.
