# A death after the copy of a `shared_ptr` stopped the job

- **Found by** an independent test of dead holders.
- **Showed as** status 70 under `continue`, though the section could have been discarded whole.
- **Cause.** Any atomic change cut its section until the unlock, even one that had been undone.
- **Fix.** The cut ends once every word is put back and no other thread has used one ([1900](../1900-cuts-that-end-early.md)).
- **Test.** `a_section_is_discarded_after_the_copy_of_a_pointer` in `tests/tests/threads/discarded.rs`. The one after it has the stops that must remain.
