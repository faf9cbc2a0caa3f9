# A child of `fork` stopped the job, if another thread stored to an atomic just then

- **Found by** `neither_a_failed_swap_nor_a_forked_child_holds_others_up`, which failed now and then.
- **Showed as** "a child made by fork is no part of the job", from a child that only called `exec`.
- **Cause.** `fork` runs inside the runtime, where an interrupt waits until the thread leaves. The child inherited the note of it, and tried to serve it.
- **Fix.** The child drops that note.
- **Test.** `a_forked_child_leaves_interrupts_to_its_parent` in `tests/tests/threads/atomics.rs`.
