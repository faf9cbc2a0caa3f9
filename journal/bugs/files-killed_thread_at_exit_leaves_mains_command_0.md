# With `--host-index`, a thread's death at exit failed only its own machine's command

- **Found by** an independent test of files and output.
- **Showed as** an empty file, and status 0 on the other machines.
- **Cause.** The status was passed round before the threads had flushed.
- **Fix.** In [the one ending](../721-one-ending.md) they flush first, so such a death is one like any other.
- **Test.** `a_crash_in_the_last_flush_is_the_jobs_status` in `tests/tests/threads/endings.rs`.
