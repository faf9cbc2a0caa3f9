# `--resume` guessed what only its user knows

- **Found by** testing against the promises.
- **Showed as** a removed snapshot, output that came twice, output that a lost filter had kept, and a job that had never run and said that it was stopped.
- **Cause.** `--resume` chose the checkpoint by the program's statuses, and printed from the last count that was on disk.
- **Fix.** [It asks](../2621-what-only-the-user-knows.md): `--resume=before-signal`, `--resume=if-any` and `--print-from`.
- **Test.** `answered_signals.rs`, `disk/readers.rs`, and the cases of `tests/privileged` that link here.
