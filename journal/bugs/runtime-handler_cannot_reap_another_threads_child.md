# A handler of `SIGCHLD` could not reap the child of which it was told

- **Found by** a second reading of [the passing on of signals](../831-signals-flags-and-futexes.md).
- **Showed as** `ECHILD` from the usual loop of `waitpid`, and then a hang.
- **Cause.** A wait in a handler looked only in its own process, since the list of children is in shared memory.
- **Fix.** `main`'s process remembers who has passed a `SIGCHLD` on, and a handler asks those and `main`. That costs it a few round trips.
- **Test.** `a_handler_can_reap_the_child_of_another_thread` in `tests/tests/threads/signals.rs`.
