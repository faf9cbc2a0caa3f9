# Between ranks, a release store was seen before its data if no loop polled

- **Found by** a search for wrong answers, and kept as a known bug.
- **Showed as** a flag that was set beside old data, with status 0.
- **Cause.** The store was a plain move, and a rank's stores were ordered only if its executable had such a loop.
- **Fix.** Marked code makes the store a call, which publishes first ([1310](../1310-atomics-as-calls.md)). Ranks refuse other code.
- **Test.** `ranks_under_auto` and `second_threads_of_ranks` in `tests/tests/litmus.rs`.
