# A thread that killed its own child killed another machine's

- **Found by** an independent test of children.
- **Showed as** the death of the wrong child, with status 0, where two machines had dealt one id.
- **Cause.** The signal went to the thread that had last started a child with that id, even one that had been reaped.
- **Fix.** A thread that has such a child means its own. For any other, the listed parents are asked who still has one, and the job stops if two do.
- **Test.** `tests/privileged/runtime/2_thread_that_kills_its_own_child_kills_another_machines_with_the_same_id`.
