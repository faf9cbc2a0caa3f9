# A barrier waited for a dead thread for ever beside short timed waits

- **Found by** an independent test of failures.
- **Showed as** a hang, while `main` waited on a condition variable for half a second at a time.
- **Cause.** A worker counted as asleep only after a second of one wait.
- **Fix.** Such waits add up for as long as they end by their deadlines.
- **Test.** The story `never-came-polled` in `threads/failures.rs`.
