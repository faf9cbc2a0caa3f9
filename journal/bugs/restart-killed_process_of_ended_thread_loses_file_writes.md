# Killing the process of a thread that had ended lost what others wrote to its file

- **Found by** an independent test of restarts.
- **Showed as** a missing line, no restart and status 0.
- **Cause.** That process still had the stream's buffer, and its death counted for nothing.
- **Fix.** An ended thread's streams are flushed after each write. Under `restart`, its `SIGKILL` is a failure.
- **Test.** `killing_the_process_of_a_thread_that_has_ended_loses_nothing_that_was_written_to_its_stream` in `tests/tests/restart.rs`.
