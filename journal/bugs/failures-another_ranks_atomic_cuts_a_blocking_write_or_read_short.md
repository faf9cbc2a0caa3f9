# One rank's atomic instruction cuts another's blocking `write` short, and makes its `fgets` from a socket fail

- **Found by** an independent test of ranks' atomics.
- **Showed as** the title says. While another rank did `count++` on a region, only 64 KB of a `write` of 1 MB arrived, `fgets` on a socket with a timeout gave null, and `sleep` returned at once.
- **Cause.** Each atomic interrupts the other ranks by a signal, and `SA_RESTART` covers neither a transfer that has begun nor a wait with a timeout.
- **Fix.** The system calls of the thread that takes the interrupts are trapped, and the signal is blocked during those that wait ([920](../920-interrupts-and-a-ranks-system-calls.md)). In a rank with any atomic instruction, each of that thread's calls costs some microseconds more.
- **Test.** `interrupted::calls_stay_whole`, and the others of that module, in `tests/tests/ranks.rs`.
