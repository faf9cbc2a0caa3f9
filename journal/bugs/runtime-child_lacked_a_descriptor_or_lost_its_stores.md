# A handler's child lacked descriptors, and a child of `vfork` lost its stores

- **Showed as** `EBADF` in a child that a signal handler had started, and as a parent that found none of the stores of a child of `vfork` that had called `malloc`.
- **Cause.** A handler asked only `main` for descriptors, as if it could take no lock, though `fork` takes two others there. The child's blocks were private, so all its stores were dropped, lest a pointer dangle.
- **Fix.** A handler reads the list of leases as any code does. The child asks its parent for each block, and clears it in the pages that it has fetched, and in their twins: otherwise a store of the byte that was there before would not be seen.
- **Test.** `a_handlers_child_inherits_the_descriptors_of_all_threads` and `a_child_of_vfork_allocates_in_its_parents_heap`.
