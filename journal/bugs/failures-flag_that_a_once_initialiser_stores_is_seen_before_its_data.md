# In ranks and under `continue`, a flag that an initialiser stored was seen before its data

- **Found by** a search for wrong answers, and kept as a known bug.
- **Showed as** an old value behind a flag that spared the call of `pthread_once`.
- **Cause.** Stores were not ordered within the initialiser's section, and nobody stood still when that was published.
- **Fix.** Marked code makes the store a call, which publishes first ([1310](../1310-atomics-as-calls.md)). Such jobs refuse other code.
- **Test.** The flag of an initialiser, in `tests/tests/litmus.rs`.
