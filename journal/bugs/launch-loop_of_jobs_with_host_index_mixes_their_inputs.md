# With `--host-index`, a loop of like commands mixed the ranks of two jobs after a failure

- **Cause.** Nothing told the next command of a loop from one that is run again to rejoin.
- **Fix.** A command whose directory, input or variables differ from its machine's last waits for that job's end ([1371](../1371-a-returning-command-or-the-next.md)).
- **Tests.** `tests/tests/command/loops.rs`.
