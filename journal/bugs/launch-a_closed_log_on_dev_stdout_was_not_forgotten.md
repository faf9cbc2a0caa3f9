# A closed log on `/dev/stdout` was not forgotten

- **Found by** an independent test of [an earlier fix](launch-rewind_of_dev_stdout_opened_for_appending_overwrote_the_output.md), which caused it.
- **Showed as** a table whose header was appended, and not filled in, with status 0.
- **Cause.** Another thread's `fclose` is not trapped, so the next duplicate of the output with that number was taken for the log.
- **Fix.** A `dup` or `fcntl` first forgets a log whose descriptor is gone (`services/output/appending.rs`).
- **Test.** The stories `in-thread` of `a_log_on_dev_stdout_is_appended_to_after_a_seek`.
