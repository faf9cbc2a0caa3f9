# A spare with another stack limit ended the job at its first failure

- **Found by** an independent test of restarts with `--host-index`.
- **Showed as** status 70: "a worker could not be brought back".
- **Cause.** The kernel places libraries by the stack limit at `exec`, which was the new machine's.
- **Fix.** A worker is started with the limit that it first had, and every thread with `main`'s ([1710](../1710-a-workers-surroundings.md)).
- **Test.** `a_checkpoint_comes_back_on_a_machine_that_has_another_limit_on_the_stack` in `tests/tests/revival/surroundings.rs`.
