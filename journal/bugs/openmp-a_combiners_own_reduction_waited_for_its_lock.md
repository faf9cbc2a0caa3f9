# With clang, a combiner that had a reduction of its own stopped the job

- **Found by** a model that tested OpenMP.
- **Showed as** "waited for the OpenMP lock at ..., which it holds already".
- **Cause.** All merges have one lock.
- **Fix.** Its holder may take it again. A region of several threads within a combiner would still wait for it.
- **Test.** `a_combiner_may_load_what_it_updates_and_have_a_reduction_of_its_own`.
- **Cost.** None.
