# The program's alarm died with the thread that last set it

- **Found by** an independent test of failures.
- **Showed as** a `SIGALRM` that never came, under `continue`.
- **Cause.** The timer moved into the process of whoever set it.
- **Fix.** In a job that outlives its threads it stays in `main`'s, unless `main` has blocked the signal.
- **Test.** `failures::an_alarm_outlives_the_thread_that_has_set_it`.
