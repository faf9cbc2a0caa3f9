# A writer starved on a lock that prefers writers

- **Found by** an independent test of lock calls.
- **Showed as** a wait that lasted as long as the readers went on.
- **Cause.** The attribute was ignored, and a writer kept new readers out for only 100 ms.
- **Fix.** Such a writer keeps them out for as long as it waits. Any other doubles that time at each pass.
- **Test.** `a_writer_that_is_preferred_gets_in_between_long_readers` in `tests/tests/threads/failures.rs`.
