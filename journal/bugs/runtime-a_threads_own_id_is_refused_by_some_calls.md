# On another machine than `main`'s, some of a thread's calls refused its own id

- **Found by** an independent test of threads' ids.
- **Showed as** `ESRCH` from `prlimit` and `F_SETOWN_EX`.
- **Cause.** Only the calls that are about one thread were given the real id.
- **Fix.** So are those in which any thread stands for its process. A child that is told the id still cannot use it.
  The test also found that a file in `/proc` which was opened by such an id got a number of another thread's.
- **Test.** `threads_have_different_ids_though_their_machines_deal_the_same` in `tests/tests/command/surroundings.rs`.
