# Run as root, a program that uses SQLite cannot go back

- **Found by** an independent test of the operator's tools.
- **Showed as** status 70 and "the program changed a file's owner", after a machine died.
- **Cause.** SQLite gives each journal the owner that it has already, and every `chown` counted as irreversible.
- **Fix.** One that names the present owner and group passes.
- **Test.** `only_a_real_change_of_owner_keeps_a_job_from_going_back` in `tests/tests/restart.rs`.
