# A backup that was unpacked over the data folders was silently ignored

- **Found by** an independent test of the operator's tools.
- **Showed as** a resumed job that had the later state, with status 0.
- **Cause.** The log was read from its newest file, and older ones that did not lead up to that were passed over.
- **Fix.** No crash leaves a gap in the files' numbers, so a folder with one counts as damaged, and the message says to empty it first.
- **Test.** `a_backup_that_is_unpacked_over_later_files_is_not_passed_over` in `crates/protocol/src/disk/log.rs`.
