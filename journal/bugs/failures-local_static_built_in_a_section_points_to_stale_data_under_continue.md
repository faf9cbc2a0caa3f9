# Under `continue`, a local static that was built in a section pointed to stale data

- **Found by** an independent test of the core.
- **Showed as** zeroes, read through a finished static, with no fault.
- **Cause.** `__cxa_guard_release` did not publish within a section, lest that save half of it. A publication has since learnt to hold such bytes back.
- **Fix.** It always publishes, as `pthread_once` does. A reader of the held-back bytes waits for the unlock.
- **Test.** `a_local_static_that_is_built_in_a_section_passes_on_what_came_before_it` in `tests/tests/threads/memory.rs`.
