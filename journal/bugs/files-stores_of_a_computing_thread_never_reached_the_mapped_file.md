# The stores of a thread that only computed never reached its mapped file

- **Found by** a model that tested files.
- **Showed as** a file with none of 24 shots, 25 s after they had been stored, once the job was killed.
- **Cause.** Only signs, sleeps, barriers and locks wrote a copy back.
- **Fix.** The thread's timer does too ([3221](../3221-write-backs-without-a-sign.md)).
- **Test.** `the_stores_of_a_thread_that_only_computes_or_waits_for_one_or_has_ended_reach_the_file`.
- **Cost.** At most 1% of a thread's time, and a question to the next thread every 10 s. Only jobs that have mapped a file for writing pay.
