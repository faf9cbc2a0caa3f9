# Under `auto`, a rank's unlock missed the store of a thread that had never faulted

- **Found by** an independent check of records.
- **Showed as** a stale answer, with status 0.
- **Cause.** Only threads that had faulted or made a call were counted.
- **Fix.** libc's word on whether there have been threads decides.
- **Test.** `under_auto_an_unlock_passes_on_the_store_of_a_thread_that_has_never_faulted` in `tests/tests/ranks.rs`.
