# A script overwrote what a moved worker had written to an inherited file

- **Found by** three cases with `--host-index`.
- **Showed as** a table in which the script's last line lay over the program's, with status 0.
- **Cause.** A worker that had moved went on from an offset that its script no longer shared.
- **Fix.** The job stops before that call ([2580](../2580-an-offset-that-cannot-be-shared.md)).
- **Test.** `revival/inherited_offsets.rs`, and `privileged/restart/3_script_*`.
