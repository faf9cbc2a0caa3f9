# `clock` and `getrusage` left out the other threads

- **Found by** an independent test of threads programs.
- **Showed as** 0.01 s after a second of work.
- **Cause.** Each thread is a process.
- **Fix.** The living are asked, and the ended leave their times with `main`. That costs each thread's end a round trip, and a caller a round trip to each thread, in at most a twentieth of its time.
- **Test.** `the_programs_processor_time_is_that_of_all_its_threads` in `tests/tests/threads/one_process.rs`.
