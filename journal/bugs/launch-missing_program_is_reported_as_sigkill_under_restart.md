# Under `restart` with `--host-index`, a missing program was reported as SIGKILL

- **Found by** an independent test of `--host-index`.
- **Showed as** two restarts, each since "the node was killed by SIGKILL", and only then the cause.
- **Cause.** The warden killed the nodes that could not start, and took their deaths for a failure.
- **Fix.** They count as finished before they are killed.
- **Test.** `hosts::and_a_program_that_is_missing`.
