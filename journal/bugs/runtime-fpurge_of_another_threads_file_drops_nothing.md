# `__fpurge` of another thread's `FILE` dropped nothing

- **Found by** an independent test of the limits that the documents admitted.
- **Showed as** purged bytes that reached the file. `__fpending` gave 0.
- **Cause.** Both acted on the thread's proxy of the stream, which has no buffer.
- **Fix.** Both are carried to the stream's owner.
- **Test.** `a_stream_and_a_folder_work_from_any_thread` in `tests/tests/threads/files.rs`.
