# Two self-tests of the independent check had a second or less for their work

- **Found by** reading them for what a stalled machine would change.
- **Showed as** nothing in the suite. A thread of `chores.c` that is half a second late does no chore, so `wrong_chores` has no line to tamper with, and no ticket is drawn twice.
- **Cause.** The tests' own. The client's time counts from before its threads have met.
- **Fix.** Each thread does at least 1,000 chores. In `native_mutexes`, the client without locks runs until it complains. The verdicts are the same.
- **Test.** `selftest-wrong_chores` and `selftest-native_mutexes` in `tests/independent/run.py`.
