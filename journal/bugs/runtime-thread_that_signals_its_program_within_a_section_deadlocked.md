# Under `continue`, a thread that signalled its program within a section, and waited for the handler, deadlocked

- **Found by** an independent test of threads programs. No release had it.
- **Showed as** status 70 after ten seconds.
- **Cause.** The signal went to `main`, whose handler waited for stores that the sender's section held back.
- **Fix.** The sender keeps the signal where `commons::may_publish` is false.
- **Left.** Such a signal does not wake `main`. That is a known bug.
- **Test.** `a_handler_sees_the_section_from_which_a_thread_has_signalled_the_program` in `tests/tests/threads/signals.rs`.
