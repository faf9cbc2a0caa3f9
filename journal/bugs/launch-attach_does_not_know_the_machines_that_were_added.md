# `attach` says that no such job runs, once all its first machines have been replaced

- **Found by** a model that tested how jobs are launched.
- **Showed as** a broken promise: see the case for its trigger.
- **Cause.** `Bookmark::create` in crates/warden/src/head/bookmark.rs writes the hosts once, and `make_room_for` in head/changes.rs does not write them again.
- **Fix.** The bookmark's hosts are written again at each replacement.
- **Cost.** None.
- **Test.** `tests/privileged/launch/3_attach_does_not_know_the_machines_that_were_added`.
