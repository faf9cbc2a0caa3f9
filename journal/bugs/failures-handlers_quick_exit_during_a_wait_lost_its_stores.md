# A handler's `quick_exit` or `exec` during a wait lost its stores

- **Found by** an independent check of records.
- **Showed as** a missing store, with status 0.
- **Cause.** Nothing was handed in while a call was in progress.
- **Fix.** `quick_exit` ends the wait as `_exit` does, and `exec` adjourns it to publish.
- **Test.** `a_handler_that_ends_a_wait_by_quick_exit_or_exec_loses_no_store` in `tests/tests/ranks.rs`.
