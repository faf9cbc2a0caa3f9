# A rank's last stores were lost as its other thread was granted a mutex

- **Found by** an independent test of a rank's exit.
- **Showed as** a missing result in one rank of four, with status 0.
- **Cause.** The exit waited only for the sections that threads had listed, and a thread lists its lock once it has woken.
- **Fix.** It waits for all that the worker holds.
- **Test.** `tests/tests/ranks/late_grants.rs`.
