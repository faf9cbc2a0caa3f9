# Python 3.13's threads deadlocked, or stopped the job with a false reason

- **Found by** an independent test of Python.
- **Showed as** a deadlock, or a complaint about another thread's stack.
- **Cause.** Its locks are atomic bytes, whose waiters are listed on their own stacks.
- **Fix.** Starting such a thread stops the job with the reason. Stacks that are no ancestor's cannot be shared, so traps would not be enough.
- **Test.** `a_thread_of_python_3_13_stops_the_job_with_the_reason` in `tests/tests/libraries.rs`.
