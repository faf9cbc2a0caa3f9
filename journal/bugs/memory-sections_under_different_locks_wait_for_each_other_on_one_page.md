# By default, a section waited for a paused holder of another lock on its page

- **Found by** a search for wrong answers, and kept as a known bug.
- **Showed as** a one-word section that took the rest of the pause.
- **Cause.** Every store was ordered, so a page had one writer at a time.
- **Fix.** Marked code needs no such order ([1310](../1310-atomics-as-calls.md)). A strict job still waits, and says that it is strict.
- **Test.** `a_section_does_not_wait_for_a_paused_holder_of_another_lock_on_its_page` in `tests/tests/threads/marked_atomics.rs`.
