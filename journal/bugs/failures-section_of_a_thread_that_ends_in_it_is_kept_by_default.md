# The next holder saw half the section of a thread that had ended in it

- **Found by** an independent test of failures.
- **Showed as** a debit without its credit, in the default mode, with status 0 and a warning. So it did in any mode if the thread was `main`, or after a post within the section.
- **Cause.** A showing of ordered stores saves the open sections so far. The thread's end discarded only the rest, and the lock was granted again.
- **Fix.** The worker knows whether a section has been saved in part. If so, all of it is saved, and its mutex, spin lock, OpenMP lock or write lock is *barred* (`locks/stalled.rs`): a try fails, and a
  lock waits, until the program unlocks it or sets it up anew. That is what one machine does. To stop the job at the next lock would have struck a program that ends while a thread still waits there.
- **Cost.** A program that locks such a mutex again now ends as a deadlock, where 0.3.0 let it go on without the section. Natively it hangs.
- **Left.** What a reader of a read-write lock has written under it is still shown to the next writer.
- **Test.** `a_lock_stays_locked_if_its_holder_has_ended_with_part_of_the_section_saved` and `a_wait_for_such_a_lock_is_named_as_a_deadlock` in `tests/tests/threads/failures.rs`.
