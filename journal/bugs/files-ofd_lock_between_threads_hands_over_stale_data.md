# Threads that take turns by `F_OFD_SETLKW` lose updates

- **Found by** an independent test of files and standard streams.
- **Showed as** the title says. Default options, no fault. Three threads count to 600 under such a lock, and get less, with status 0. The control uses `flock`.
- **Cause.** `channels::MEETINGS` has `flock`, but no `fcntl`.
- **Fix.** `F_OFD_SETLK` and `F_OFD_SETLKW` publish and look for news, as `flock` does.
- **Test.** `the_lock_of_an_open_file_guards_memory` in `tests/tests/threads/endings.rs`.
