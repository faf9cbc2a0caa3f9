# With `--cache`, a sign passed over a store that was still being published

- **Found by** one failure of `a_log_does_not_fetch_a_mapping_again_that_the_cache_has_no_room_for`, on a loaded machine.
- **Showed as** a line of output that came before its store, with status 0. A thread that logs while it waits for its turn brought that out in 9 of 240 runs of 0.4.0.
- **Cause.** A sign asks each thread which blocks it has stored to since the last asking. A thread noted a block when its call began, and not at all before it was first asked. An asker that looked before the publication had arrived was never told of that block again.
- **Fix.** Threads note their stores from the time of the mapping. A block is reported for as long as a call is passing it on, and once more after that.
- **Test.** `with_a_cache_a_thread_that_keeps_logging_passes_over_no_store`.
