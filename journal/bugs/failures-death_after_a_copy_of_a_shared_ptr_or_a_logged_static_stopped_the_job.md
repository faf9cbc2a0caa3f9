# A death after the copy of a `shared_ptr`, or a local static and a line of output, stopped the job

- **Found by** an independent test of dead holders.
- **Showed as** status 70 under `continue`, though the section could have been discarded whole.
- **Cause.** Any atomic change cut its section until the unlock, even one that had been undone. And any write counted as a wait, before which an initialiser is saved.
- **Fix.** The cut ends once every word is put back and no other thread has used one. A write to the job's output is no wait ([1900](../1900-cuts-that-end-early.md)).
- **Test.** `a_section_is_discarded_after_the_copy_of_a_pointer_or_a_static_and_a_line_of_output` in `tests/tests/threads/discarded.rs`. The one after it has the stops that must remain.
