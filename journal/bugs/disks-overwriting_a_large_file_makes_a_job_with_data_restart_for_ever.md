# Overwriting a large file made a job with `--data` restart for ever

- **Found by** an independent test of `--data` and `--resume`.
- **Showed as** healthy machines that were dropped, one after another.
- **Cause.** The undo log and the heritage were written under the warden's one lock, which its beats need.
- **Fix.** A thread of its own writes the log, in order, and a note is handled once it is synced. A commit is written outside the lock too. A note has at most 4 MB of a file.
- **Test.** `a_machine_is_not_missed_while_it_writes_the_undo_log` in `tests/tests/disk/checkpoints.rs`.
