# A fatal signal at an OpenMP barrier hung a program with a mapped file

- **Found by** an independent test of the fixes of files and output.
- **Showed as** a job that went on. It came with the one ending.
- **Cause.** The search for a thread to stand in guessed the wrong nodes, and waited 10 s at each.
- **Fix.** With a file mapped for writing, a thread asks where the others are at its first, second, fourth barrier and so on. Guesses come last, and end after 3 s.
- **Test.** `a_fatal_signal_at_a_teams_barrier_loses_no_store` in `tests/tests/threads/endings.rs`.
