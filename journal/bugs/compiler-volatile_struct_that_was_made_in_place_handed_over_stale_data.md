# A `volatile` struct that a function made in place handed over stale data

- **Found by** an independent test of the compiler wrappers.
- **Showed as** an old word after the flag in `box = make()`, with status 0.
- **Cause.** GCC gave `make` the address of `box`, so its stores were plain. The wrapper surrounded only calls of `memcpy` and its like.
- **Fix.** It surrounds such a call too. Compiling again with that optimisation off was rejected, since a source that comes through a pipe can be read only once.
- **Test.** `an_assignment_to_a_whole_volatile_object_is_seen` in `tests/tests/compiler/accesses.rs`.
