# Regions that ranks had saved with 0.3.0 could not be opened

- **Found by** an independent test of upgrades.
- **Showed as** a refusal, with no way to convert the folders.
- **Cause.** Only the present format could be read.
- **Fix.** Each segment is read in its own format, and the log goes on in a new one ([1720](../1720-a-frame-in-doubt.md)). A checkpoint's refusal names its release.
- **Test.** `tests/tests/disk/releases.rs`, on the folders in `tests/stored`.
