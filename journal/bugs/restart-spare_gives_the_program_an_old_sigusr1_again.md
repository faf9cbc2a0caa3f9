# A spare gave the program a SIGUSR1 again that it had handled many checkpoints before

- **Found by** an independent test of `restart`.
- **Showed as** a handler that ran twice, once `main` had moved to the spare.
- **Cause.** Every warden keeps each signal until a later checkpoint is whole, and a spare hears of no checkpoint.
- **Fix.** The first member tells the spares of each signal that a checkpoint has. A spare that is cut off just then still misses that.
- **Test.** The case of this name in `tests/privileged/restart`.
