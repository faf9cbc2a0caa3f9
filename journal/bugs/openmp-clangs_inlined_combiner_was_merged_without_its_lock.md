# With clang, a combiner of one's own was merged without its lock

- **Found by** a model that tested OpenMP.
- **Showed as** a mean of 23,998 for 5,999.5, with status 0.
- **Cause.** The prover took all other loads of a merge for those of private copies, since a combiner is a call. But the run of the inliner that serves `critical`s inlines the combiner too.
- **Fix.** Each such load must lie in one of the function's own variables, and no target may ([3320](../3320-what-a-merge-may-load.md)).
- **Test.** `a_combiner_may_load_what_it_updates_and_have_a_reduction_of_its_own`, and the random combiners.
- **Cost.** Those combiners take the lock.
