# A field named `offset` was taken for a Fortran descriptor's

- **Found by** a model that tested the wrappers.
- **Showed as** 30 of 30 entries missing from a list that a reduction had joined, with status 0.
- **Cause.** A merge might load any pointer, any field with such a name, and any operand that was no target of the same block.
- **Fix.** Operands are proved private on GCC's statements. A descriptor is Fortran's and has bounds, and no merge that stores a pointer is posted ([3320](../3320-what-a-merge-may-load.md)).
- **Test.** `a_combiner_that_loads_what_it_updates_takes_the_lock`, and the random combiners.
- **Cost.** Combiners that load their operands from structs take the lock.
