# Threads that try locks keep their rank's main thread from a barrier for good

- **Found by** an independent test of the change that entry 821 describes, whose bug it was.
- **Showed as** the title says. Six threads tried mutexes and held each for 2 ms, while `main` went from barrier to barrier.
- **Cause.** A barrier waited for a moment with no guest, and nothing kept new ones out.
- **Fix.** Once a call has been put off, no thread that holds nothing becomes a guest.
- **Test.** `threads_that_try_keep_nobody_from_a_barrier` in `tests/tests/ranks.rs`.
