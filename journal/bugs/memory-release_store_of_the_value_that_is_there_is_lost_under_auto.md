# Under `auto`, a release store of the value that was there was lost

- **Found by** a search for wrong answers.
- **Showed as** a change that its consumer neither saw nor left marked.
- **Cause.** Such a store leaves no diff.
- **Fix.** Marked code makes the store a call, which publishes first ([1310](../1310-atomics-as-calls.md)). Other code makes the job strict.
- **Test.** The store of the same value, in `tests/tests/litmus.rs`.
