# A finished job kept its old result

- **Found by** a model that tested the disks.
- **Showed as** status 0 and no run, after its input had been changed or its result removed.
- **Cause.** The manifest of a job's end had no premises, and nothing was compared.
- **Fix.** It has them, and `--resume=if-any` runs the job anew if any has changed ([3201](../3201-whatever-was-read.md)).
- **Test.** `tests/tests/disk/finished.rs`.
