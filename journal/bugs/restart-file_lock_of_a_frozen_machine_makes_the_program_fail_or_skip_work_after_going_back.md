# After going back, the program found its own file locked by the frozen machine

- **Found by** an independent test of `restart`.
- **Showed as** a shot that was left out with status 0, and as SQLite's "database is locked".
- **Cause.** Locks were taken to end with their process, but a lost machine's processes may live.
- **Fix.** Tries for locks are logged, and going back waits until a lost machine's are free ([1150](../1150-a-lost-machines-locks.md)).
- **Test.** `a_frozen_machines_lock_on_a_file_is_waited_for` in `tests/tests/revival.rs`, and those in `crates/cli/src/launch/restart/files/locks.rs`.
