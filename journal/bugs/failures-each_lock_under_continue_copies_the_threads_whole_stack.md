# Under `continue`, each lock copies all of the thread's stack frames, so a thread with a large local array is several times slower

- **Found by** an independent test of the mends of `continue`.
- **Showed as** the title says. Two threads with a local table of 6 MB took a mutex of their own 10,000 times. The job took about 6 s, and 1.1 s with the table on the heap.
- **Cause.** `stack::before` copied all the frames at each outermost lock, in case the section should create the thread's first thread.
- **Fix.** Of frames over 256 KB, only the pages that have been written are copied again. The kernel tells which those are, from Linux 6.7 on and where `userfaultfd` is allowed. Elsewhere all are copied as before.
- **Test.** `large_frames_are_as_before_the_section_in_which_their_thread_creates_its_first_and_dies` in `tests/tests/threads.rs` checks the copy. No test checks the speed: the case took 2.2 s, and its control 2.3 s.
