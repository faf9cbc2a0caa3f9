# Reading another thread's line-buffered `FILE` stopped the job

- **Found by** an independent test of files and output.
- **Showed as** "the runtime itself touched shared memory".
- **Cause.** Before it fills such a stream libc reads the variable `stdout`, which lay in a shared page, and a deputy cannot fault.
- **Fix.** The deputy hides the stream's buffering from libc while it reads.
- **Test.** `a_stream_has_one_state` in `tests/tests/threads/endings.rs`, story `by-lines`.
