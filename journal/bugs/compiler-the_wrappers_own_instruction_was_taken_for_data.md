# The wrapper's own instruction made some marked programs strict

- **Found by** a model that tested the wrappers.
- **Showed as** ranks that were refused for "data among its code that may hide an atomic instruction".
- **Cause.** The `movq` that follows `_init` ran off its end, so its displacement was searched as data.
- **Fix.** A `ret` follows it, except in a partial link, where it will lie within `_init`. A program that was linked before must be linked again.
- **Test.** `tests/privileged/compiler/2_wrappers_own_instruction_makes_some_marked_programs_strict_or_refused`.
- **Cost.** One byte.
