# `fseek(f, 0, SEEK_CUR)` on another thread's `FILE` dropped the write before it

- **Found by** an independent test of files and output.
- **Showed as** a header that never reached the file, and a read from the wrong place.
- **Cause.** A proxy could not tell that seek from `ftell`, so the real stream never left off writing.
- **Fix.** The program's seeks are sent as it made them.
- **Test.** `a_write_to_another_threads_stream_is_there_when_it_returns` in `tests/tests/threads/endings.rs`, story `update`.
