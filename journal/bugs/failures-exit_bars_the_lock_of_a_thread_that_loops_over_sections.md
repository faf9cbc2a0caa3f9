# A rank's exit barred the lock of its second thread, which was about to unlock

- **Found by** an independent test of ranks. It came with the barring of locks.
- **Showed as** status 70 and "unlock before the exit", in the next rank that wanted the lock.
- **Cause.** The exit waited only until no private store was left, which is so just after an atomic has saved the section so far. It also let the thread begin a new one.
- **Fix.** Once an exit waits, no thread opens a new section. The exit waits up to ten seconds for one that has been saved in part, and stops the other threads' calls in the same step in which it finds none (`turns::close`).
- **Test.** `an_exit_lets_another_thread_finish_a_section_that_is_saved_in_part` in `tests/tests/ranks.rs`.
