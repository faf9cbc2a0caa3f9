# An open HDF5 file put off every checkpoint

- **Found by** an independent test of `restart`.
- **Showed as** a job that was resumed at step 0 after SIGTERM at step 18.
- **Cause.** HDF5 locks each file, and no checkpoint could keep a lock.
- **Fix.** Locks are [taken again](../1360-locks-in-a-checkpoint.md).
- **Test.** `tests/tests/revival/file_locks.rs`.
