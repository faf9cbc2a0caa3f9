# A child at the start left a job without a way back for minutes

- **Found by** a program that makes its folder by `system`, as much Fortran does.
- **Showed as** status 70 at a node's death 8 s later.
- **Cause.** A child cannot be undone, and the first checkpoint of a large job waits for up to five minutes.
- **Fix.** [A checkpoint follows at once](../2600-a-checkpoint-after-what-cannot-be-undone.md).
- **Test.** `revival::exposure`.
