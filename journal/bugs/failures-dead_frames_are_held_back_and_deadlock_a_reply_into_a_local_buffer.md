# Dead frames of an outer section are held back, so a reply into a buffer on that stack is stopped as a deadlock

- **Found by** an independent test of held-back writes.
- **Showed as** the title says. Under `continue`, with no fault. A thread other than `main`, whose stack is shared, holds an outer mutex and calls `snprintf`. It then lends an uninitialised local buffer to a server through a mutex and a condition variable, and waits for the reply. The server's first store waits, and after ten seconds the job ends with 70, naming a write that the program never made. In the control the outer mutex is not held.
- **Cause.** `hold_back` in `crates/protocol/src/worker/held_back.rs` lists every unreleased byte, also what returned calls have left on the worker's own stack. The buffer lies on those.
- **Fix.** A store over held-back bytes does not wait, and is stamped later than they are (entry 822).
- **Test.** `a_reply_overwrites_the_dead_frames_that_its_client_holds_back` in `tests/tests/threads/failures.rs`.
