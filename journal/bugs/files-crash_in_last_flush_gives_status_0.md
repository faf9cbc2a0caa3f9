# A crash in a thread's last flush gave status 0

- **Found by** an independent test of files and output.
- **Showed as** lost output and no message.
- **Cause.** Threads flushed after the job's status was settled.
- **Fix.** [The one ending](../721-one-ending.md) has them flush before.
- **Test.** `a_crash_in_the_last_flush_is_the_jobs_status` in `tests/tests/threads/endings.rs`.
