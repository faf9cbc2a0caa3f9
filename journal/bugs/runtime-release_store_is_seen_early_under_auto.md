# Under `auto`, a release store was seen before its data

- **Found by** a search for wrong answers, and kept as a known bug.
- **Showed as** a flag that was set beside old data, with status 0.
- **Cause.** The store was a plain move, and stores were ordered only in a program that polled.
- **Fix.** Marked code makes the store a call, which publishes first ([1310](../1310-atomics-as-calls.md)). Other code makes the job strict.
- **Test.** `threads_under_auto` and `plain_threads_under_auto` in `tests/tests/litmus.rs`.
