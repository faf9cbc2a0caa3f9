# A rank that left a section by a raw `exit_group` left half of it to the next holder

- **Found by** an independent test of ranks.
- **Showed as** a debit without its credit, with status 0.
- **Cause.** Only an exit through libc barred a lock whose section had been saved in part.
- **Fix.** `syscall(SYS_exit_group)` ends a rank as `_exit` does. Each release also tells the node whether such a section is open, and the node stops the job if its rank then vanishes with status 0 in any other way.
- **Test.** `tests/tests/ranks/unwatched.rs`.
