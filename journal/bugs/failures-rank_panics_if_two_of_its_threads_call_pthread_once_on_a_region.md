# A rank panicked if two of its threads called `pthread_once` on a region

- **Found by** an independent test of the core.
- **Showed as** "RefCell already borrowed", and status 134.
- **Cause.** The table of finished words was meant for a threads program's one thread.
- **Fix.** It has a lock.
- **Test.** `once::may_be_called_by_many_threads` in `tests/tests/ranks.rs`.
