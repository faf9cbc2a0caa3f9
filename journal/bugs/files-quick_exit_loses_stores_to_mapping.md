# `quick_exit` dropped mapped stores, flushed output and other threads' handlers

- **Found by** an independent test of files and output.
- **Showed as** a file of zeroes, a missing line and a missing file.
- **Cause.** It passed through nothing of the runtime's.
- **Fix.** Any `exit_group` goes through [the one ending](../721-one-ending.md), and those handlers are kept for all threads.
- **Test.** `every_ending_leaves_every_threads_stores_in_a_mapped_file` in `tests/tests/threads/endings.rs`. Also `quick_exit_runs_every_threads_handlers`.
