# The mode of a file with two names was not put back

- **Found by** an independent test of `--on-failure restart`.
- **Showed as** 0600 where a native run leaves 0644.
- **Cause.** Modes were set in the order of the names. A path that ends in `..` was not resolved.
- **Fix.** They are set in the reverse of the log's order, and such a path is resolved.
- **Test.** `modes_are_put_back_by_whatever_name_they_were_changed` in `tests/tests/restart.rs`.
