# A child on another machine got a held lock by an inherited descriptor

- **Found by** an independent test of children.
- **Showed as** a second holder of a `flock`, with status 0.
- **Cause.** It locked its stand-in, and that left no trace.
- **Fix.** Its parent keeps the child's own descriptor, and so finds the lock there and stops the job, as for any other use.
- **Test.** The case of this name in `tests/privileged/runtime`.
