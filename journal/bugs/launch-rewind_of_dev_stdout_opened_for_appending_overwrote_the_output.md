# A `rewind` of `/dev/stdout`, opened for appending, overwrote the output

- **Found by** an independent test of output that is a file.
- **Showed as** a log line in the place of the first results, with status 0, under `restart`.
- **Cause.** The program gets a duplicate of the spool's descriptor, which shares its offset and does not append.
- **Fix.** A seek in that descriptor only changes the offset that it reports (`services/output/appending.rs`). To pass over the seek altogether would break `seek(0)` and `truncate()`, which cuts at the reported offset. A stop would strike the same idiom. A copy of that descriptor is left, with a case.
- **Test.** `a_log_on_dev_stdout_is_appended_to_after_a_seek` in `tests/tests/threads/output_file.rs`.
