# What `initstate` or `random` wrote to guarded memory outlived its dead holder

- **Found by** an independent test of `continue`.
- **Showed as** a filled array for the next holder, though the section had never ended.
- **Cause.** The program's array was written under the generator's own lock, whose unlock saved it.
- **Fix.** The state is in the job's record, and a section copies it to the array after that unlock ([1351](../1351-the-runtimes-locks-within-a-section.md)).
- **Test.** `tests/tests/threads/discarded.rs`.
