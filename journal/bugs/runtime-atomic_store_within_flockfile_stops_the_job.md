# An atomic or `volatile` store within `flockfile(stdout)` stopped a marked job

- **Found by** an independent test of marked code.
- **Showed as** status 70, where 0.3.1 ran.
- **Cause.** The store publishes, so the text so far had to be out, and other threads' text could come before the rest.
- **Fix.** The thread first takes the floor in `main`'s process, where the others' text then waits until its `funlockfile` or its end.
- **Test.** `a_row_within_flockfile_stays_whole_though_its_thread_stores_to_an_atomic` in `tests/tests/threads/buffers.rs`.
