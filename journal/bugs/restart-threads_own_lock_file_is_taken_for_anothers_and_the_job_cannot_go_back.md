# A job whose own threads share a lock file no longer goes back, and blames another program

- **Found by** an independent test of the fixes to going back.
- **Showed as** the title says. Threads take turns by a lock file: `open(O_CREAT | O_EXCL)` until it works, write the holder's number into it, and `unlink` it. Then a machine dies. - **Seen:** status 70, "another program has made a new .../lock since then, and going back would erase that". With `--data`, the same check is made by `--resume`.
- **Cause.** `Change::Creation` in `files/recorder.rs` records `Filled` only if the name is free when the warden looks. A waiter announces its `open` while the lock is still there, the holder's `unlink` comes in between, and the `open` succeeds with no record. `check_nothing_is_delivered` then sees two `Vacated` of different births with no `Filled` between them, or a last one with a file under it.
- **Fix.** A name that the job ever tries to fill is not checked.
- **Test.** `the_threads_own_lock_file_is_not_taken_for_another_programs` in `tests/tests/restart.rs`.
