# A fatal signal did not end a thread that was stuck on another's stream

- **Found by** an independent test of the fixes of files and output.
- **Showed as** a program that outlived its `alarm`. It came with the one ending.
- **Cause.** The signal waited for the thread to leave the runtime, and the RPC could not be interrupted.
- **Fix.** It waits for a second. Then the process dies without writing mappings back.
- **Test.** `a_fatal_signal_ends_a_thread_that_is_stuck_on_anothers_stream` in `tests/tests/threads/endings.rs`.
