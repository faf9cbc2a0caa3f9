# With `--data`, the sender of a SIGTERM was guessed, wrongly in both directions

- **Showed as** an outsider's signal in the program's handler, beside a busy script; and as a job that a thread's own script had stopped.
- **Fix.** The signal is the program's only if its sender is proved to be a process of the job, on any node ([1372](../1372-whose-sigterm.md)).
- **Tests.** `tests/tests/disk/senders.rs`.
