# The four tests that had been loosened

An independent reading of `c75f1bf8` named four. Each was read again, to see whether it hides a bug.

| Test | What was loosened | Verdict |
|---|---|---|
| The simulator's `may_be_held_back` | A random program gives up a load of bytes that another's open section has written, even if they have been overwritten since | It stays. It applies only to `main`, and no check of a value has changed. That wait is the documented one, and `a_job_that_outlives_its_threads_stops_if_such_writes_are_needed_before_the_outer_unlock` checks that it is named if it cannot end. Random seeds still cannot show that the wait is needless |
| A thread's script that sends SIGTERM | The thread could no longer take the signal, since `main` never saw its handler's store | **Restored, and stricter.** The cause was the next row. The old program passed 30 times of 30 when built as users build it. The test now lets either thread take the signal, and then only that one |
| `-fno-atomic-volatile` in all tests | No test built as users do | Mended in part. The first run of the suites has the wrappers' defaults, but for the programs in `tests/programs/plain_volatile.txt`, the random ones and the independent check's |
| A change of user under `restart` | It asks for a stop with the reason, where it had asked for status 0 | It stays. A change of user is outside the scope, and the case also checks that the file is left as it was |
