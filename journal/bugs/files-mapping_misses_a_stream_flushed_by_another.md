# A mapping missed a stream that its own thread had not flushed

- **Found by** an independent test of files and mappings.
- **Showed as** a mapping that lacked the end of its file's text.
- **Cause.** No trap sees the flush at a thread's end, or for another's `fflush(NULL)`.
- **Fix.** Those files are written back before such a flush, and read again after it. What threads print to a mapped `stdout` is still a known bug.
- **Test.** `a_mapping_shows_a_stream_that_its_own_thread_has_not_flushed` in `tests/tests/threads/endings.rs`.
