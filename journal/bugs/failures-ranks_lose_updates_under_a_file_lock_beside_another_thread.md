# Ranks lost updates under a file lock beside another thread's section or atomic, or if a second thread took it under `restart`

- **Found by** an independent test of ranks.
- **Showed as** a count of about a third, with status 0. So it did within the thread's own section, in a handler, and by way of `syscall`.
- **Cause.** The lock passed nothing on whenever its call might have had to wait for another thread, and never what a section had written.
- **Fix.** It is always a publication, made out of turn ([1352](../1352-file-locks-out-of-turn.md)).
- **Test.** `tests/tests/ranks/beside_sections.rs`.
