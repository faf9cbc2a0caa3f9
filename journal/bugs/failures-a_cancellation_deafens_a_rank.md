# After a `pthread_cancel`, a rank no longer saw other ranks' atomics

- **Found by** reading, while [interrupts were kept out of system calls](../920-interrupts-and-a-ranks-system-calls.md).
- **Showed as** a hang: a rank that had cancelled one of its threads polled a word for ever, though another changed it by an atomic instruction.
- **Cause.** Interrupts come by the signal that libc keeps for cancelling, and its first `pthread_cancel` installs its own handler.
- **Fix.** The runtime puts its handler back after that call, and passes cancellations on to libc's.
- **Test.** `interrupted::threads_are_still_cancelled` in `tests/tests/ranks.rs`.
