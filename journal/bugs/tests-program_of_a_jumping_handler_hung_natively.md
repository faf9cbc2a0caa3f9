# The test of a jump out of a handler hung now and then

- **Found by** CI, and explained by an independent test of the suite.
- **Showed as** a hang of `atomics::a_thread_that_has_jumped_out_of_a_handler_shows_its_stores_and_cedes_its_pages`. Its program hung natively too, in 9 of 2,500 runs.
- **Cause.** The test's own. `SIGVTALRM` goes to the process, and the second thread did not block it. If that thread took it, it jumped to `main`'s `sigjmp_buf`, and nobody set the flag.
- **Fix.** The second thread begins with the signal blocked. That hung in none of 5,000 native runs. The test asks the same of lockclock as before.
- **Test.** The same one, with `tests/programs/threads/atomics/handlers_stores.c`.
