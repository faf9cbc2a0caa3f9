# A thread's first `pthread_create` within a section puts all of its stack into that section

- **Found by** an independent test of the five promises.
- **Showed as** the title says. Under `continue`, a balance on a thread's stack that an unlock had saved was 0 after the thread had created its first child in a later section, and died there. With no fault, a child that read its argument was stopped as a deadlock.
- **Cause.** `lend` in `crates/preload/src/base/stack.rs` shares the stack by `share_keeping`, which copies its contents back with ordinary stores. In a section those are bound to the locks that are held, and are then held back and discarded with it.
- **Fix.** While its stack is private, a thread that the job outlives copies its frames as each outermost section begins. When the stack is shared, that copy is saved under a lock of the runtime's, and the open sections get only what has changed since. Each such lock call costs a copy of the frames in use. An inner unlock renews the copy, so it also saves what the outer sections had stored to the private stack.
- **Test.** `a_section_that_creates_the_first_thread_takes_only_its_own_stores_to_the_stack_with_it` and `that_first_thread_does_not_wait_for_what_was_on_the_stack_before` in `tests/tests/threads/failures.rs`.
