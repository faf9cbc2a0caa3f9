# Ranks lost updates if they gave a file's lock up by closing another descriptor of it

- **Showed as** a count of about 30 where 90 was due, and status 0.
- **Cause.** Only the `close` of the descriptor that took the lock was a publication ([1352](../1352-file-locks-out-of-turn.md)). The kernel drops a record lock at the `close` of any descriptor of the file, and one of `flock`'s at that of the last duplicate.
- **Fix.** A rank remembers the files that it has locked, by device, inode and time of birth, and publishes before it closes any descriptor of one. That costs a `statx` at each lock, and at each `close` after the first lock.
- **Not chosen.** To publish at every `close` after a lock would save half a section when a log is closed. To forget a file when the locking descriptor is closed would miss `flock`'s last duplicate.
- **Test.** `are_given_up_by_closing_another_descriptor` and `do_not_make_closing_a_log_a_publication`, in `tests/programs/ranks/kernel_locks.c`.
