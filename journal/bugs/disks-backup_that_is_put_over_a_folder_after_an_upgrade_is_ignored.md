# A backup that was put over the folders after an upgrade was ignored

- **Found by** an independent test of the operator's tools.
- **Showed as** `--resume` going on, without a word, from the writes that the backup was to discard.
- **Cause.** After an upgrade, or a frame in doubt, a log goes on in a new segment. That names just the place at which the backup's segment ends, so the two made a good log.
- **Fix.** The old segment is cut there before the new one is added to, also after a crash between the two. One that is longer all the same counts as damage ([1720](../1720-a-frame-in-doubt.md)).
- **Test.** `a_backup_from_before_the_upgrade_that_is_put_over_the_folders_is_not_passed_over` in `tests/tests/disk/releases.rs`, and `nor_is_one_that_ends_just_where_a_later_segment_goes_on` in `crates/protocol/src/disk/log/tests.rs`.
