# A background child of an ended thread lost its redirected output

- **Found by** an independent test of children.
- **Showed as** a log with 1 line of 3.
- **Cause.** Its stand-in was carried to `main` only when its thread synchronised.
- **Fix.** The thread's process stays and carries it, and `main` takes the rest as the program ends.
- **Test.** The case of this name in `tests/privileged/runtime`.
