# Under `continue`, a plain store before a fence or an `mfence` outlived its dead holder

- **Found by** a search for wrong answers, and kept as a known bug.
- **Showed as** a debit without its credit.
- **Cause.** Any store just before a fence was taken for a sequentially consistent one, and saved under its word's lock.
- **Fix.** That guess is gone. An atomic store is a call, and a volatile one stays in its section ([1310](../1310-atomics-as-calls.md)). Such jobs refuse unmarked code.
- **Test.** `only_an_atomic_store_outlives_its_dead_holder` in `tests/tests/threads/marked_atomics.rs`.
