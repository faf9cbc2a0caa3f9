# A rank that has raised its stack limit is killed by SIGILL as it is brought back, and the job is lost

- **Found by** an independent test of `restart`.
- **Showed as** the title says. With 20 MB of stack under a limit that it had raised, the rank died as it was brought back.
- **Cause.** `write` in crates/preload/src/process/checkpoint/script.rs maps nothing for `Backing::Stack`, and relies on the kernel growing it during `recvfrom`. The limits are put back only later, by `Surroundings::restore`. So the receive fails at the old limit, and `perform` reaches its `ud2`.
- **Fix.** The limit is lifted before the process overwrites itself, and put back after.
- **Test.** `a_rank_that_has_raised_its_stack_limit_comes_back` in `tests/tests/revival.rs`.
