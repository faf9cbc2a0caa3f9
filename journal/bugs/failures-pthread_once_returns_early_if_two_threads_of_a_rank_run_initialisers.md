# `pthread_once` returned early if two threads of a rank ran initialisers at once

- **Found by** an independent test of a mend of ranks.
- **Showed as** a table that was not yet filled.
- **Cause.** The running initialisers were one stack. A try needs no turn, so one thread could finish the word of another.
- **Fix.** Each entry names its thread.
- **Test.** `once::two_threads_may_run_initialisers_at_once` in `tests/tests/ranks.rs`.
