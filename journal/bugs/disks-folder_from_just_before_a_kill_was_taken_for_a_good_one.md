# A data folder from a moment before a kill was taken for a good one

- **Found by** a case.
- **Showed as** an old value after `--resume`, with status 0, when the other copy was lost.
- **Cause.** No other node had heard of that folder's last writes.
- **Fix.** A log [records its file's birth](../2521-a-copy-of-a-data-folder.md), and a shard that rests on copies alone is refused.
- **Test.** `a_folder_from_just_before_a_kill_is_not_trusted_alone` in `crates/sim/tests/scripted/disks.rs`, and a case in `tests/privileged/disks`.
