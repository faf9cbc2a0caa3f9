# A loop's next command was taken into the running job

- **Found by** testing against the promises.
- **Showed as** a total of 13 in place of 4, with status 0.
- **Cause.** A command was taken for a second try unless a variable, a pipe or a named file had changed.
- **Fix.** [Only `--rejoin` joins](../2621-what-only-the-user-knows.md).
- **Test.** `tests/tests/command/loops.rs`.
