# A folder from over 32 runs after a restored backup erased the newer writes

- **Found by** an independent test of backups.
- **Showed as** a job on two machines that went on from the discarded time, and overwrote the right folder.
- **Cause.** A run remembers 32 forerunners, and took any earlier run for one of them.
- **Fix.** Such a run counts as another history, so most machines must have the newest. A folder that is merely that old is still restored where they do. On two machines it must be moved away first.
- **Test.** `nor_does_one_that_is_too_many_runs_ahead_to_remember_where_they_parted` in `tests/tests/disk/refusals.rs`.
