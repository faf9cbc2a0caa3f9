# `--resume` barred a lock whose section had only taken a read-write lock

- **Found by** an independent test of `--data`.
- **Showed as** status 70 in every job that resumed and took that lock.
- **Cause.** A read-write lock saves its writers and its count of seats under inner locks. That counted as a saved inner section, and let the outer one's atomic changes stand.
- **Fix.** An inner unlock counts only if it saves other bytes than those.
- **Test.** `a_read_write_locks_own_bytes_let_no_change_stand` in `tests/tests/faults/cuts.rs`.
