# A handler's atomic store was mixed with another thread's

- **Found by** a search for wrong answers, and kept as a known bug.
- **Showed as** a value that nobody had stored.
- **Cause.** A handler did not ask for its pages, and could run between a showing and the ceding of its pages.
- **Fix.** In marked code the store is a call. In a strict job both causes are gone ([1311](../1311-handlers-have-their-pages.md)).
- **Test.** `a_handlers_store_is_not_mixed_with_another_threads` and the next, in `tests/tests/threads/marked_atomics.rs`.
